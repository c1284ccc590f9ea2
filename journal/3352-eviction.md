# 3352 Eviction

Subject: memory. State: current.

A full cache refused 61% of its writes. With a policy, a node that denies a claim now has every lane that takes its room make some holes. No write of a growing cache is refused, and the hit rate is Valkey's.

## The problem

Redis has one heap, so it evicts from anywhere until a write fits. Here a write needs room in one lane, and at three nodes. A parity is as long as its stripe's longest lane, so to evict from a shorter one frees nothing there. A freed record is only a hole, which its own lane can reuse at once, and others only after a compaction and a release.

## The options

|design|verdict|
|---|---|
|Each lane is a cache of its own, and evicts when it is refused.|No message is needed. But a lane's size is frozen at whatever it had when the cluster filled, and a lane of sessions gets `OOM` beside a cluster full of pages. Kept as the fallback for a write that waits.|
|A mark at 97% of each node, with a loop that steers to it.|Owners cannot see their parities' fill, and the loop lags by a compaction. Not built.|
|The refused lane tells others the age of its victims, for one LRU order.|It has links to only two of them. Not built.|
|Whoever denies a claim asks all that take its room for the same share (kept).|One hint, which may be lost. Lanes grow by their writes and shrink by a share, so they tend to keep keys for equally long, as TCP's flows tend to equal shares.|

Victims come from a cursor that goes round the index: the worst fifth of each forty or so covered keys, by [the marks of use](3351-marks-of-use.md). One request takes at most one round, so a lane with few pages keeps most of them.

## What was tried on the way

Eight nodes of 64 MiB at 4+2, so lanes of about 750 KB. CPU is that of all nodes for 16,000 writes to a full cache, on a busy machine. *Mixed* values are from 100 B to 40 KB.

|version|4 KB values|mixed values|what else|
|---|---|---|---|
|A waiting write leaves compaction to the next tick.|4 times slower than when not full|4 times slower|No write was refused.|
|It compacts at once, down to a 240th of holes.|2.7 s|9.9 s|To widen holes is most of the cost.|
|It compacts by the usual thresholds, and lanes keep a 40th free, not a 32nd.|2.9 s|8.4 s|A 32nd is past the point at which every lane widens. But idle lanes now never shrank enough to release anything.|
|A lane that is asked twice compacts to a 240th, and releases its headroom.|2.6 s|21.6 s|A lane between two bursts looks idle.|
|It does so by the usual thresholds.||10.9 s|Keys that must stay reach their lane's limit, but wait 0.2 to 0.5 s for each 30 KB, and some get `OOM`.|
|It first evicts a 20th (kept).||8.0 s|They grow to that limit, 3.8 MB as in an empty cluster, with one wait of 0.2 s.|

Mixed values in such small lanes cost about four times what they do in a cluster with room, since one value can be larger than all of its lane's holes. Larger lanes were not measured.

The simulator found one stall. A lane of 20 KB kept 640 bytes free, each hole was a byte too small for the next key, and compaction ignores less than 1 KiB. A lane now frees at least 2 KiB.

A wrong guess: a write gave up after its lane had waited a second, though the lane had been growing all that time. Growth now starts the second again.

The first mend also let any lane's growth end its node's memory of a wait in vain. Once a cache was used up, lanes still grew a little now and then, so writes kept waiting their second: 7,000 of them took 373 s, where they had taken 0.7 s. Only ten seconds with no refusal end that memory now.

## What is left

- A value of several times its lane's present size is refused in a full cache, although an empty cluster takes it. At 2.5 MB it needs a fifth of both parities' room within the 1.5 s that a request may wait, and the tries evict a tenth of the cache.
- A lane at its own limit with nothing to evict refuses pages too.
- In two of four runs of deaths and rejoins on a full cache, a node of 128 MiB reached 128.2 and 129.0 MiB for about 3 s. A full cluster with no policy stayed within. The untested guess is that the limit leaves too little for logs and buffers when writes go on at full speed in full lanes. The marks of use take 1 MiB there too.
