# 1556 Seven tests that had become looser

Subject: testing. State: current.

Of seven loosenings since 0.1.0, five are undone, one cost no strictness, and one stays as the price of two designs.

**Checked by.** A fixer (a model) who wrote none of those changes.

|loosening|verdict|
|---|---|
|Two tests of keys that `FLUSHALL` misses became tests of `CLUSTERSCAN`.|Not as strict: the bug stayed, and left the known issues. Both are back, expected to fail, with an entry. The argument of [215](215-a-flush-or-a-scan-missed-a-lane-that-moved.md) that no node can tell these cases holds. The third case, in which redis-py hides a dead master, is in the entry and has no test.|
|The test of a false backup status checked only an age.|Not as strict. It is back, expected to fail, with an entry.|
|The test of a floor's release lost its stalls.|With them, one read is rolled back for its 25 ms, and no key comes back. The stalls are back, and a request that was rolled back is sent again.|
|The suite no longer starved nodes by accident.|`starvation.rs` does so on purpose, and judges only safety. Many spinning threads were not used, since they would starve other tests too.|
|A round of slow requests is void after 50 ms without a core, so an occasional long turn could hide.|`TurnWatch` measures the CPU time for which the node leaves a `PING` unanswered, which no load can stretch. In the tests of slow scripts, a turn of the former threshold fails at once, even in a round that would be void.|
|A failover may dial under half of its new peers, and a join may move 2.4 times its lanes.|Both are looser, and stay. A dial after 30 ms is meant, and any busy machine causes one. The moves are the price of [a small slot map](783-a-small-slot-map.md). Neither number is a promise.|
|The tests of forks and narrow codes were replaced.|Their mechanisms are gone. By their names, the successors cover the same faults against the vote. The script that was never seen to fail is judged by a check of every map in every seed, so that rule does not rest on it.|

**The upgrade from 0.2.0** already rolled under load through a death, and the directories, maps and backups of both releases were opened. Two gaps are closed. The roll now also runs with two controllers and etcd. The files of 0.2.0 now hold lists, streams with pending entries, and a long string.
