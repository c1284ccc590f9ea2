# 942 Records that follow each other

Subject: speed. State: current.

A lane's log places each record by next fit, and goes back to its start once a sixteenth of it has been freed.

**Problem.** [060](060-a-delta-written-once.md) chose first fit, for logs of a few deltas. Under deep pipelines a parity's log holds hundreds, and each search passed every gap that was too small. Nor could the next record be prefetched without a second search. With both, searching took 0.3 µs of a `SET` at its parities.

|option|verdict|
|---|---|
|A ring.|One stalled stream pins its tail.|
|Always append while the file has room.|A quiet log would never shrink.|
|Next fit that goes back after an eighth, or 32 KiB.|In the test below, the log grew to 1.35 times its deltas. The test allows four thirds.|
|**Next fit that goes back after a sixteenth, or 16 KiB.**|Chosen. A log of a few deltas goes back at nearly every free, and so is first fit as before.|

The search now also ends at the record's size, where it used to look for the next used unit however far off. The file's format is unchanged, since a record may lie anywhere.

**Gain.** See [941](941-prefetching-a-batch-of-deltas.md#each-change-left-out).

**Tests.** `every_allocation_takes_the_next_gap_that_fits`, and `a_busy_log_stays_near_the_size_of_its_deltas_though_a_stream_stalls`.
