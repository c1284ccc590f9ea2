# 1903 A dead master stays in a round

Subject: clients. Kind: bug. State: open.

Showing redis-py a master that had died since its sweep made its round fail, but stalled other clients, and was taken out.

The code and tests that follow are in 4e396373, and no longer in the tree.

**Found** by the project itself, as what [475](475-redis-py-hid-the-warning-of-a-move.md) had left.

**How it showed.** The last master of a round of `keys` died. The call returned the other masters' keys, with no error. Valkey Cluster gives them all.

**The cause.** redis-py refreshes its map after a broken connection, and asks only the masters that have yet to answer. The heirs had all answered.

**The fix.** A node remembers, for 30 s, which masters there were at each such client's latest sweep. It lists any of them that has failed since with an empty range of slots. The library tries that master until its retries run out, and raises the error. The client's next sweep that succeeds at a node ends the listing there. A node that has handed its lanes over is not listed, so planned stops are as before.

[1647](1647-rounds-and-dedicated-connections-again.md) had rejected this unbuilt, since that client's `SCRIPT LOAD` fails meanwhile. But Valkey Cluster lists a dead master too, until its failover. Unlike 475's attempt, it holds up no command with a key, and another thread's refresh does not defeat it.

**Cost.** For up to 30 s, commands for every master fail, and one for a random node may need another try. That hits only clients with the host, user, name and library of one that has swept.

**What is left.** A round whose retries outlast the 30 s, or whose twin completes a sweep meanwhile, misses keys as before. [215](215-a-flush-or-a-scan-missed-a-lane-that-moved.md) shows that no node can close the other two cases.

**Test.** `redis_py_misses_no_key_of_the_last_master_if_that_dies_during_its_round`.

## Why it was taken out

A tester of this fix (a model) found an outage, as tried-clients-8. One client finished a scan, and a node froze 2 s later. Other clients of that host then stalled for 14 to 16 s on their first lock or script, and got `TimeoutError`, against 1 s and no error before. No node can tell that a round has ended, or which client of a host had made it. The known issue stays.
