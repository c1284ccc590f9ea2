# 307 The recorded check

**Problem.** The simulator and torture excused what the documents excused, so they could not show that an exception was itself a bug.
[The recorded check](../tools/promises/README.md) judges from outside, against the promises as they stood at d1f111d, and excuses no exception that could be avoided.

At d1f111d, 298 episodes with 79 million requests showed six causes of breaches: a long pause with no spare host, a fork of the map, `FLUSHALL` while a lane moves, scans in a halt, and two kinds of key that stayed unreadable for 10 s.
Many bugs that were found in other ways needed a fault that it lacked, so those faults were added.

**Two rules go beyond linearizability.** A write that was given up at one node may not undo a later one that another node has saved. And an expiry may be off by a wrong clock's error only until 3 s after that clock is right again.
