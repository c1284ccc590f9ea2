# 1267 Keys are copied in place of a command

Subject: backups. Kind: bug. State: current.

One command on a large value stopped an import, so a command that a lane refuses now has its keys copied from the master.

**Found by.** A tester of the live move (a model), as moving-8.

**How it showed.** A `SUNIONSTORE` of 100,000 members stopped the import with "needed over 25 ms of CPU time", though Stripewell runs it for its clients. So did a large `COPY`, a `SET` of 8 MiB, and options that only Redis 8 has.

**Cause.** A replayed command shares one transaction with its part's mark, and so cannot be sliced.

|option||
|---|---|
|Slice the command, and move the mark in its last step.|Each plan would need such a step. It does nothing for an unknown option or [a result that Redis leaves open](1268-a-range-of-names-among-different-scores.md).|
|Copy the whole shard again.|A source that runs such a command more often than a copy takes could never be moved.|
|Hold the part's writes until the stream reaches the key's copy.|The queue is bounded, and a full one stops the stream short of that offset.|
|Copy each key by itself.|Two lists with `LMOVE` between them make each other stale for ever.|
|Copy linked keys at one moment, and leave their commands out up to that offset.|Chosen. `import/src/detour.rs` has it.|

During a detour the part is not as the source was at any one offset, so its mark must not name one. It has a stage of its own, which 0.2.0 reads as no mark. The stale keys are known only to the worker. Storing them in the lane would spare a copy if the worker dies just then, at the price of a format.

A command that Stripewell lacks, or whose keys are in several slots, still stops the import: the application would break at the cut-over.

**Tests.** `commands_on_large_values_do_not_stop_an_import`, and in the simulator `an_import_is_exact_though_commands_cannot_be_replayed`.

**Cost.** One `DUMP` of each such key at the master. A worker or a master that fails during a detour has the shard copied anew.
