# 1903 A dead master stays in a round

Subject: clients. State: current.

A redis-py that has lately swept is still shown a master that has died since, so its round fails and misses no key.

**Found** by the project itself, as what [475](475-redis-py-hid-the-warning-of-a-move.md) had left.

**How it showed.** The last master of a round of `keys` died. The call returned the other masters' keys, with no error. Valkey Cluster gives them all.

**The cause.** redis-py refreshes its map after a broken connection, and asks only the masters that have yet to answer. The heirs had all answered.

**The fix.** A node remembers, for 30 s, which masters there were at each such client's latest sweep. It lists any of them that has failed since with an empty range of slots. The library tries that master until its retries run out, and raises the error. The client's next sweep that succeeds at a node ends the listing there. A node that has handed its lanes over is not listed, so planned stops are as before.

[1647](1647-rounds-and-dedicated-connections-again.md) had rejected this unbuilt, since that client's `SCRIPT LOAD` fails meanwhile. But Valkey Cluster lists a dead master too, until its failover. Unlike 475's attempt, it holds up no command with a key, and another thread's refresh does not defeat it.

**Cost.** For up to 30 s, commands for every master fail, and one for a random node may need another try. That hits only clients with the host, user, name and library of one that has swept.

**What is left.** A round whose retries outlast the 30 s, or whose twin completes a sweep meanwhile, misses keys as before. [215](215-a-flush-or-a-scan-missed-a-lane-that-moved.md) shows that no node can close the other two cases.

**Test.** `redis_py_misses_no_key_of_the_last_master_if_that_dies_during_its_round`.
