# Operating: decisions

<!-- generated -->

- [113 A status that says only what it knows](../113-a-status-that-says-only-what-it-knows.md). A node is living, away or neither; the third makes the health `unknown`, and the simulator judges every claim.
- [115 A dashboard that is tested, and the flags that could go](../115-a-dashboard-and-fewer-flags.md). Each query is put to a real Prometheus through failures; few flags could be worked out.
- [751 Ready means that the next server may stop](../751-ready-means-the-next-may-stop.md). A controller decides a node's `/readyz` with the check of `safe-to-stop`, and a node that is ready stays ready.
- [761 A flush of the whole cluster](../761-a-flush-of-the-whole-cluster.md). `stripewell flush` is a job in the map that closes every lane, empties each by one write, and opens any that it cannot write.
- [764 No live move by replaying the stream](../764-no-live-move-by-replaying-the-stream.md). The documents no longer advise a live move with a tool that replays the source's stream, and the only safe way in stops the writes. *Replaced by [891](../891-a-live-import-as-a-client-of-the-lanes.md).*
- [912 A build with no protoc, and a Helm chart](../912-a-newcomer-and-kubernetes.md). The controller speaks etcd's few messages itself, leaves compaction to etcd, and has a chart that was run on a real control plane.
- [1100 A manual by task](../1100-a-manual-by-task.md). The guides were rewritten with one job for each page, plain sentences, and no budget of words.
- [1101 A reader follows the manual](../1101-a-reader-follows-the-manual.md). A cluster was deployed, broken, upgraded and given another code from the guides alone; no write was lost, one step of the upgrade was harmful, and several steps were missing.
- [3301 Who does what: clients, `MONITOR` and latencies](../3301-who-does-what.md). `CLIENT LIST` measures connections only when asked, a monitor misses lines rather than queue them, and `CONFIG SET` writes to the map.
- [3303 Eviction from outside: its settings, its hit rate, and tries to break it](../3303-eviction-from-outside.md). The hit rate is within 0.2 points of Valkey's, and of an exact LRU's. No key outside the policy was evicted, and no evicted key came back. The finds were all of refused writes. Another model built [the mechanism](../3352-eviction.md).
- [3351 Marks of use, and a survey of keys](../3351-marks-of-use.md). An operator could not find the keys that nobody uses, nor the prefix that fills the memory. A node now keeps three bytes' worth of marks for each use in one table outside its lanes, and samples its keys in the background.
- [3353 Trying the operator's commands and settings](../3353-trying-the-operators-commands.md). `CLIENT LIST`, `CLIENT KILL`, `MONITOR`, the latencies and the settings of eviction were tried on eight real nodes, apart from their own tests. No bug was found.
