# 952 What a frugal node can spare

Subject: memory. State: replaced by 1051.

Measured from outside, a small 4+2 cluster stays under 1.70x as its values drift and in an overload, but reaches 1.72x when it is also backed up; nothing that was tried wins back its speed within the promise.

**Problem.** [862](862-a-frugal-node.md) left two questions. By `INFO`, which counts the program's pages in every process, the peak was still just over 1.70x. And a frugal node had lost a third of its flat-out rewrites.

## From outside

Eight nodes at 4+2 held 2 GB in state directories, on a shared and overloaded machine. Memory is every process's anonymous memory, the files, and the program's pages once, sampled ten times a second.
The first five rows are from one run of `cargo xtask measure peaks/4+2`, which was ended after its drain. A script with the same loads gave the others.

|event|peak|the first release|
|---|---|---|
|rewrites flat out|1.681|1.68|
|replies left unread|1.683|1.67|
|sizes double|1.659|1.65|
|sizes halve|**1.673**|1.68|
|a drain|1.692|1.66|
|rewrites flat out, four more times|1.686 to 1.693||
|22,000 rewrites a second a node|1.687|1.71|
|the same on two cores|1.688|1.71|
|a first backup|1.655|1.66|
|a backup, with rewrites flat out|**1.712, 1.720**|1.71|

At 1.687x, of 1,917 MiB raw, pages took 3,014, checksums 14, the heap 119, logs 45, reserves 24 and the program 15. The backup adds 45 to 50 MiB of heap, and the margin is 25.

Ten nodes at 6+2 with 12 GB took 1.434x under flat-out rewrites, 1.430x in the overload, and 1.475x as sizes halved, by the script. The first release took 1.43, 1.43 and 1.47.

## What was tried

Each was switched on for 9 s of flat-out rewrites, in one cluster. The first and the last row show how little a single figure says.

|for each node|thousands of writes a second|peak|
|---|---|---|
|no change|146|1.686|
|1 MiB more spare room for logs|134|1.692|
|3 MiB more|151|1.698|
|2 MiB more for clients|141|1.692|
|3 MiB more for links' buffers|142|1.698|
|a third of the usual holes, not half|87|1.685|
|the same, with 3 MiB more for logs|106|1.697|
|a quarter of the usual holes|75|1.685|
|no change|128|1.693|

|with a backup|||
|---|---|---|
|no change, in another cluster|133, 114|1.712, 1.720|
|half the backup's log|92|1.703|
|that, and a third of the holes|69|1.703|
|that, and a quarter of the holes|60|1.698|
|a quarter of the log, and a third of the holes|79|1.699|

None was taken. Fewer holes save next to nothing, since the heap grows by nearly as much, probably with the writes that then wait. The two variants that got under 1.70x did so by less than the runs differ, at half the speed. A smaller log would also be dropped sooner when a bucket is slow.

## A wrong guess

862 blamed the lost third on compaction. In a profile, the functions that only compaction uses take under 1%, though its transactions are not told apart from clients'. **A quarter of the CPU time gives pages back and faults them in again**: `ftruncate` 8.6%, faults 6.8%, `fallocate` 5.8% and `madvise` 4.8%, with a backup running.
More room for logs, clients or links did not end the loss alone.

## Next

- Find which files are truncated. If they are the lanes', whose tops move down and up again, a lane could keep its last pages for a tick.
- Let a node's logs share their spare pages instead of giving them back.
- For the backup, let the links and the backup's log share one allowance on a frugal node, so that both are never full at once.
