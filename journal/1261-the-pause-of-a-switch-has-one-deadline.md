# 1261 The pause of a switch has one deadline

Subject: backups. Kind: bug. State: current.

A frozen replica kept both sides closed for 3.1 s, so every wait between closing one side and deciding the move now ends at one deadline.

**Found by.** A tester of the live move (a model), as moving-9.

**How it showed.** A replica froze as its fence was raised, and neither side took a write for 3.1 s.

**Cause.** Each call had its own timeout of 3 s, and the master was fenced already.

**Fix.** All of a command's connections share a deadline of 1.6 s. A shorter timeout for each call would still add up. When the command gives up, each server is opened in a thread of its own, so the master does not wait for the replica.

The same mistake came after the decision of `go-back`, which waits for every owner before it opens the source. A node that froze just then made the pause 3.2 s. No deadline can end that wait, since the lanes are closed for good. So the command now turns to another node after 0.4 s of silence, and the pause lasts about as long as the failover.

**Tests.** `a_replica_that_freezes_as_it_is_fenced_does_not_keep_the_master_closed`, `a_node_that_freezes_as_going_back_is_decided_costs_only_its_failover`.

**Cost.** A switch on a busy machine gives up more often.
