# 2752 The heap stays in small pages

Subject: speed. State: current.

Huge pages for the heap gained nothing that could be measured, so the ledger was not asked to pay for them.

**The guess.** A prototype whose heap was never purged, and lay in huge pages, had gained 1.09 on small nodes with 80 lanes each.

**The trial.** A preloaded library dropped the allocator's `MADV_DONTNEED`, and could also collapse the first 128 MiB of its arena. Five nodes at 3+2 with 24 data lanes each, on a quiet machine, in 13 alternating rounds.
The figures are requests per CPU second, over those of the unchanged program.

|load|never purged|and in huge pages|
|---|---|---|
|110 MB a node, the mix, 16 deep|0.97|1.00|
|the same, only `SET`|1.02|1.08|
|2.2 GB a node, the mix, 16 deep|0.91|0.92|
|the same, only `SET`|0.99|1.03|
|the same, 1,000 connections and no pipelines|1.07|1.01|

Two clusters of one program differ by about as much. Page faults fell by only a tenth, from 0.6 to 0.85 for each `SET`. So those probably come from the lanes and their logs, not from the heap, and are the better lead.

**What it would have cost.** A collapse gives memory to slices that the allocator believes to be purged, and so would never purge again. A node whose data shrinks must be back within its bound in 20 s, and the allocator has no call for that.

**The trial's flaw.** The allocator takes a purged page to be zeros. In a run on hashes, the library therefore gave a dictionary's trainer a table of garbage, and its nodes panicked. A real attempt must set the allocator's own delay instead.
