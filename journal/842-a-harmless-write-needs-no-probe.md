# 842 A harmless write needs no probe

Subject: clients. State: replaced by 930.

A write that follows a silence runs at once if it can be repeated and nobody has written its keys meanwhile, and any other waits for its probe before it runs.

**The problem.** Under [732](732-the-write-of-a-client-that-has-hung-up.md), every write after a silence of a second ran, was rolled back, waited two round trips, and ran again. A game server sends 1.4 requests a second to a master, so a quarter of its writes did that, or more with a pool.
And a client that idled, wrote and closed lost its write.

## The design

The wait cannot be shortened, since the hangup comes only after our acknowledgement. But a write whose client has gone does harm in just two ways.

- **It undoes a later write.** A table of 128 KiB says about when each key was last written: a Bloom filter whose cells hold times. It errs only towards later. A write that changes nothing counts, as do a flush and any new map.
- **It arrives before its client sends it again, and counts twice.** So only plain overwrites are spared, and no watched transaction, condition or script.

The node tells this from the command's name and keys, so nothing runs twice. A script that only reads now waits too, unless it is sent by `EVAL_RO`.

## What failed on the way

- **Sparing every write whose keys were untouched** (13954685) also covered `INCR` and scripts, and gave back every write of a client that idles and closes. But a timed-out `INCR` was then applied beside its retry, where the probe had dropped it. It lost for that.
- **A time for each slot** would be no use, by arithmetic: each slot has 73 writes a second.
- **Keys were first marked as a write ran.** One that had to wait for memory then found its own mark, and was dropped. They are now marked at the commit.
- **The silence was first counted from the last input.** A separate check saw that this input may have been late itself, and sent together with the write. After a lone burst, the silence before it now counts too.

## Figures

These are from a shared machine, with a dev build, on loopback at 2+1. One node got 500 writes a second, each connection's every 0.2 s or every 1.4 s. There were three runs.

|write|median, µs|p99, µs|the node's CPU for each, µs|
|---|---|---|---|
|`SET`, no silence|319 to 350|865 to 969|155 to 175|
|**`SET` after a silence**|279 to 320|813 to 879|148 to 171|
|`HINCRBY`, no silence|279 to 392|831 to 1,732|152 to 217|
|`HINCRBY` after a silence, which is probed|1,401 to 1,490|1,963 to 2,795|195 to 247|

So a probe costs about 1.1 ms and 30 to 60 µs, which every such `SET` paid before, besides its second run. The old build was not timed.
Of that wait, about 0.25 ms is needed. The rest is the event loop's timer, which counts whole milliseconds, and a busier node wakes sooner.

## What is left

- Counters and scripts still wait, and a client that idles, sends one and closes still loses it.
- A spared write that its client sends again may give another count, as `SADD` gives 0 for 1.
- A pipeline that is delayed in three pieces, with the replies to the first two lost as well, could undo a write that was made before its first piece arrived. [923](923-a-write-behind-a-lost-reply.md) closes that.

**Tests.** `hangups.rs`, and those in `recent_writes.rs` and `presence.rs`.
