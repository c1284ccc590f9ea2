# 1052 Why the suite is slower

Subject: speed. State: current.

The suite's nodes have five times the lanes and twice the peers of the other measurements, and no memory to spare, so their logs shrank and grew all the time. Lending them an idle backup's share helped a little, and was removed.

**Problem.** In [951](951-the-owners-path-step-by-step.md), the pipelined mix reached 0.56 of Valkey on 16 nodes at 6+2, but 0.36 in `cargo xtask measure plain-cache`.

## The two shapes

Both ran under one script, on eight cores of a shared Zen 5 machine.

||16 nodes at 6+2|the suite's five at 3+2|
|---|---|---|
|lanes on a node|23|122 to 133|
|peers that an owner sends to|2|4|
|page faults for a request|0.016|0.047|
|CPU time in `ftruncate`, `fallocate`, `madvise` and faults|1.5%|12.5%|
|over Valkey|0.47|0.41|

This also answers [952](952-what-a-frugal-node-can-spare.md)'s question: the files that are truncated are the lanes' logs. A log keeps its room after a burst only if it can borrow it, and a small node had little to lend.

## The change that was removed

In c0288334, a node whose map had no backup, restore, import or reshaping lent three quarters of the backup's share to its logs. A frugal node did not lend.

|in the suite's shape|before|with the loan|
|---|---|---|
|page faults for a request of the mix|0.041 to 0.046|0.023 to 0.024|
|µs for a `SET` on all nodes, in one run|16.1|13.0|
|of which in the kernel|6.4|4.6|
|µs for a request of the mix, in three clusters each|5.2, 5.7, 5.8|5.1, 5.2, 5.7|

The later build also has the changes of [1053](1053-prefetches-that-are-dropped.md). The gain on the mix is less than two clusters of one program differ.

With the loan, three long tortures of three found a small node over its bound within nine minutes, by 0.3% to 3%. An unspent share is also the slack for what the ledger does not count, so the loan was removed.
It was not the whole cause, since a build without it also failed, by 1.4%. [The bug is open](../docs/known-issues.md).

## What was not taken

A log that is trimmed could keep 16 KiB, instead of one page. That alone took a tenth off the kernel's time. But it is a megabyte on a node with a hundred lanes, which nobody lends, and `many_logs_keep_little_room_between_them_after_a_burst` rightly failed.

## Next

A `SET` still causes 0.2 faults in this shape. One file for all of a node's logs would let them share their spare pages without a system call.
