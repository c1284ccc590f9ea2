# 014 The stores, and the controller's process

Subject: map. State: replaced in part by 045.

etcd gets changes and snapshots; a file gets the whole map.

> **Replaced in part by [045](045-leases-from-the-stripe.md):** what concerns leases.

**Problem.** Every lease rides on a linearizable read of the map, and lasts 300 ms. A controller has one
request to the store under way at a time. So whatever delays the store (a large write, a frozen member of
etcd, a slow disk) makes every read in the cluster take a round trip to the parities.

Figures are from a shared 32-core machine over loopback, in the dev profile, with three members of etcd 3.4
and a made-up map of 1,000 nodes and 4,096 stripes. Each is the median of 300, in two runs. The commands are in
`controller/store/tests/figures.rs` and `controller/tests.rs`.

| a swap writes | bytes | time |
|---|---|---|
| the whole map, to etcd | 719 KB, or 134 KB packed | 7.7, 7.7 ms |
| **one change, to etcd** | 172 B | 1.6, 2.0 ms |
| **the whole map, to a file** | 134 KB | 5.3, 4.6 ms |

The time would have been bearable. The bytes decide it: etcd keeps every revision, and each other controller
would fetch each one. So etcd gets changes, a snapshot after 256 of them, and a compaction up to the snapshot
before. A file has neither cost, so it stays one map, renamed into place. Packing was chosen over cutting a
snapshot into pieces, which would need several transactions and a sweep for orphans.

| with one follower frozen | reads that failed | worst |
|---|---|---|
| etcd-client's own balancing, with a 100 ms timeout | 98, 102 of 300 | the timeout |
| **one favourite; after 40 ms, whichever other answers first** | none | 44, 43 ms, once |

**A slow disk.** The file store answers "failed" after 100 ms, and gives the old map until the new one is
synced. That is still linearizable, since a failed swap may yet take place. Reading the controller with that in mind found a flaw: an order to
scrub raised the round on each retry, so on such a disk it could never be done.

**Wrong guess.** That 10,000 beats a second would need a pause of 5 ms between turns, to gather them. It is in
`34436ee`. With 1,000 beating connections the controller used 1.61-1.66 s of CPU in 5 s with the pause, and
1.44-1.76 s without (three runs each, on a badly overloaded machine, with over 99% of leases in time). The
controller already spaces its reads 10 ms apart, which is all the gathering there is to gain. It was removed.

**What failed.** The loop first let in one new connection a turn, and a thousand real nodes called again faster
than that. The door is now a task of its own.

**protoc.** etcd-client's build script runs it, and no crate can set another's environment. `.cargo/protoc` hands
over to the copy in `protoc-bin-vendored`. A build started outside this folder must bring its own.
