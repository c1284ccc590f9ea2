# 1412 A fault maps a whole folio

Subject: memory. Kind: bug. State: current. Replaces: 1404.

A node divides its program's mapping into pieces of 16 KiB, since Linux mapped up to 2 MiB of unused code at each fault.

**Found by** torture, whose seeds 117625, 184609 and 694926 each saw a node pass its bound on memory within twelve minutes.

**Cause.** [1404](1404-where-a-small-nodes-memory-goes.md) found that the program's pages took 14.5 to 17.5 MiB, and that nearly all came back within a second of being unmapped. It blamed the 64 KiB that Linux maps around a fault.
`/proc/PID/pagemap` shows otherwise: the resident code lay in about a dozen solid runs, of up to 2 MiB. The page cache holds the file in large folios, and a recent kernel maps a whole folio at one fault. So one small function brought in 2 MiB of its neighbours. How large the folios are depends on how the file was written.

## The fix

The kernel maps nothing beyond the faulting mapping. So the node gives every other piece of its code and constants a flag that changes nothing else, which keeps the pieces apart.
This is the development build in torture, some minutes into seed 117625, with 2 MiB of libraries included. The last three rows are nodes of one run, which a preloaded library divided.

|pieces|resident pages of files, MiB|mappings|
|---|---|---|
|none|12.3 to 16.6, mostly over 14.5|4|
|64 KiB|11.6 to 14.6|600|
|32 KiB|9.9 to 12.1|1,200|
|**16 KiB**|10.4 to 10.8|2,400|

To lay the node's code out together was not built. It needs a list of symbols that every change would outdate.

**What it is, and is not.** These pages belong to the page cache, so the machine has no more free memory than before. They were charged to a node that never used them, and the promise is stated in resident bytes.
The heap is as it was: 8 to 15 MiB in torture, of which the node counts 2 to 6 as buffers. That now fits, with about 10 MiB to spare between peaks.

The cluster of [862](862-a-frugal-node.md), with eight nodes and 1.9 GiB at 4+2, took 1.64x when loaded, 1.63x once its values had doubled, and 1.68x as they finished halving, with the program counted in every process. That is one run of the development build, sampled at the end of each phase, so it may have missed a peak.

**Cost.** By arithmetic, the kernel takes 0.5 MiB for a development build's mappings, which resident memory does not show. They are 4% of the usual limit on mappings. A rare path faults more often the first time that it runs.

**Tests.** `one_fault_maps_only_a_little_of_the_program`, and torture with its limits unchanged.
