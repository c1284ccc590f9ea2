# 2901 A restore reads a segment once for all of a node's lanes

Subject: backups. State: current.

A read of one lane's deltas takes in the short sections that the node's later lanes need, which cuts the requests for logs to a sixth. The CPU time is unchanged, and is mostly fresh memory on the event loops.

## The problem

Each lane asked for its own section of each segment. One restore read 1,979 objects 57,010 times.

## The options

- **Build all lanes of one log together.** That holds a whole node's images at once, and a restore of lost lanes has no such room.
- **Cache whole segments.** After growth or failures, most of a segment is for other nodes.
- **Keep only the sections that this node will need.** Built. Each task names the slots that are yet to be built. A read is widened over other wanted sections of up to 128 KiB, and over gaps of that size, which is about what a request costs. The cache takes a 32nd of the node's room at most, and a lane that finds nothing there reads as before.

So it helps where sections are short, which is where requests cost more than bytes. At Kestrel's rate a section has about 145 KB, and is read by itself. That is modelled.

## Measured

Eight nodes at 6+2 restored 1.6 GB from a directory, with 82 lanes each, on three busy cores. Opens were counted with inotify, once each.

|objects|how many|opened before|opened after|
|---|---|---|---|
|segments|1,614|30,968|4,995|
|parts of checkpoints|3,278|5,354|5,715|
|manifests|654|3,444|3,588|

A segment is read for its header and then for its sections, and up to four lanes that are built at once can each miss the cache. A part is probably read twice wherever the new cluster has cut its slots a little differently. To keep an old lane for its neighbour would take a lane of memory, and was not built.

## Where the CPU goes

It took 45 and 46 CPU seconds a GB before and after, of which 30 were on the event loops. With 6 lanes a node it was 34 and 22. That machine is about 1.6 times as slow as the one that gave 28.
Of the loops' time, 45% is the kernel giving and taking pages: `fallocate` 14%, faults 22%, `ftruncate` 7%. The lanes themselves need a fraction of that. The rest is logs that grow and are trimmed, and a heap that returns each page at once. Copies take 12%, and TCP with its encryption 11%.

**Shorter deltas did not help.** Steps of 256, 64 and 16 KiB took 26.6, 25.1 and 29.9 s a GB on the loops.

A node of Kestrel's has 6.25 GB, so two minutes allow its loop 19 s a GB. These nodes had 0.2 GB, whose small allowance keeps trimming their logs. No node of real size has been timed. To go well under the limit, a restore would have to encode whole stripes off the loops, as a rebuild does, in place of sending deltas.
