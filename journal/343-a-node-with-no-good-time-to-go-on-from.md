# 343 A node with no good time to go on from misdated its backup

Subject: backups. Kind: bug. State: current.

It now takes the other nodes' dates.

**How it showed.** Every host's clock was an hour slow for 3 s while a node restarted. A restore to an earlier moment then kept 1,292 later values ([308](308-verdicts-of-the-recorded-check.md)).
By reading, a node whose pause a hypervisor had hidden did the same, though every clock was right.

**Cause.** A node leaves out steps of the clocks for a minute ([230](230-a-backup-dated-by-one-clock.md)). That keeps a good time good, and a bad one bad. The first node had taken the median while it was wrong, and the second had missed its pause.

**Fix.** Controllers also report the median of the times by which nodes date their backups, which no brief step moves. A new node starts from that. A node that both medians agree to be over 30 s wrong sends nothing to the store, and follows them after 4 s.
It waits that long because a controller whose own pause was hidden gives stale medians for up to 3 s.
To do so for any error was tried first. With clocks that were 5 s apart it held a calm backup up, as seed 226 showed.

**Cost.** One more number in each direction. Such a node's backup is up to 6 s behind, and `status` says so.

**What no date can mend.** If every node starts while most clocks are wrong, nothing knows better, and the dates stay wrong for a minute after the clocks are right.
Writes that a node saves in the first seconds after a hidden pause are still dated too early, and for a minute if the pause was under 30 s. In both cases a restore to such a moment is now [refused](421-a-restore-went-by-dates-that-were-in-doubt.md).

**Tests.** `a_node_that_starts_while_every_clock_is_behind_dates_no_mistake_before_it_was_made`, `a_node_whose_pause_was_hidden_from_it_copies_nothing_until_it_has_the_others_time`.
