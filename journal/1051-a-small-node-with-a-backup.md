# 1051 A small node with a backup

Subject: memory. State: current. Replaces: 952.

A small 4+2 cluster that is backed up under flat-out writes now peaks at 1.69x, where it took 1.72x; it pays with 30% of those writes.

**Problem.** In [952](952-what-a-frugal-node-can-spare.md) the backup added about 50 MiB of heap to a cluster whose margin was 25. That broke the promise of 1.70x, and a promise outranks speed.

## The cause

The ledger counted only 6 to 12 MiB more with a backup than without. The rest was the allocator's. Each lane's backup log was a buffer that doubled from the size of its first delta, and so were the queues of links and clients.
A node has a hundred lanes, so its buffers passed through most of the allocator's sizes every second, and each size kept pages that were mostly empty.

## Each step

Eight nodes at 4+2 held 1,888 MiB in 978 lanes, on eight cores of a shared Zen 5 machine. Memory was measured from outside, as in 952. Each row is one run, and the rates vary by a tenth.

|with a backup, and rewrites flat out|peak|heap, MiB|thousands of writes a second|
|---|---|---|---|
|before|1.715|176|106|
|the backup's log in pieces|1.705|154|97|
|that, queues in powers of two, and objects of half the size|1.700|141|94|
|those, and fewer unsaved steps of compaction|1.696||103|
|**those, and half the unsaved writes**, in three runs|**1.687, 1.689, 1.694**|131 to 142|73 to 74|

The pieces and the powers of two apply to every node. The other steps apply only to a frugal one, and the last only while it has a backup, a restore, an import or a reshaping.
With no backup the peak fell from 1.690 to 1.679, at 132,000 to 140,000 writes a second, against 147,000 in one run before. At rest it is 1.62.

On a quiet machine, one run of `cargo xtask measure peaks/4+2` then gave 1.694 for this event, which was [its highest](results/peaks.md).

## What was not taken

|tried|peak|thousands of writes a second|why not|
|---|---|---|---|
|stopping at the fourth row|1.696|103|Runs differ by 0.007, which is more than its margin.|
|half the backup's log|1.695|86|The log would be dropped sooner when a bucket is slow.|
|making the allocator collect|1.698|84|It gains no more than the noise.|
|lending a frugal node's logs 1.5 MiB|1.702|95|It does not fit.|

## What is left

The margin is 0.006 to 0.013, and only this one size was measured. No test measures it from outside. The ledger's rule is tested by `only_a_frugal_node_pays_for_a_busy_backup`.
