# 645 A delta of an old log

Subject: files. Kind: bug. State: current.

A delta is checked after each use. The node still exits.

**How it showed.** The check of the promises, in `old-files` at 4+2 with seed 1950024. A node was paused for 40 ms, had old lane files copied under it, and aborted on waking as it parsed a delta: "mid > len". Nothing was lost.
The simulator then showed worse, where the old log had a well-formed delta in the same place:

- A read that looked back past an unsaved write undid the old delta in its place, and gave a value that had been overwritten. That took one failure.
- A parity applied the old delta, and acknowledged the new one. With the owner and the other parity dead, the heir decoded an overwritten value from it.

A delta changes the checksums too, so the page passes whenever it is in a state that the old delta began or ended in. Tails, retractions and the backup read the log in the same way.

**Cause.** A node looks for [old files](332-old-files-under-a-living-node.md) at each tick, and after a pause of 200 ms. Until then it believed the deltas in the file. Only a start checked their hashes.

**Fix.** The process keeps each delta's hash in its own memory. Whatever uses a delta from a file goes through `UnstableDeltas::read`, which hashes it after the use, and ends the node if it differs.
That is before any commit, message or reply. A tail is now a checked copy, since it is sent later. This also finds a bit that has flipped in a delta.

Run again with only that, the episode had nine exits. Those that were traced were of owners about to put an old delta into the backup, or [540](540-a-page-that-changed-was-parsed.md).
So an owner whose header is old now neither looks back nor, if it has a backup, saves a write. It gives up its lanes at its next tick, as before.

A look at the headers before a turn's output leaves, in place of the hashes, was rejected. It would visit every lane in every turn, and miss a copy that is partial.

**Cost.** Only with a state directory: a parity hashes each delta twice, where it did so once. An owner hashes it again for a look back, a backup or a tail, and copies a tail once more. On a busy machine, the hash alone took 70 ns for 330 B, and 0.6 µs for 4 KiB.
With or without one, each unsaved delta takes 4 bytes more.

**Still open.** If the copy falls within a use, or leaves the header out, or the delta is needed for a tail, a retraction or a checkpoint, the node exits, where it might have given up its lanes and gone on. Both are one failure. A parity has changed its pages by then, and no caller is written to go on without its delta.
A second copy of every log in the process would avoid the exit, but would double the logs' share of `--memory`. As in [505](505-a-page-that-changed-during-a-read.md), bytes that are changed and changed back within one use pass.
The hashes end with the process, so the next one must [refuse the log](646-a-commit-hid-an-old-log-from-the-next-start.md).

**Tests.** `a_read_does_not_look_back_through_a_delta_of_an_old_log` and `a_parity_gives_an_heir_no_delta_of_an_old_log` read the overwritten value without the fix.
`an_old_log_under_an_unsaved_write_stops_no_owner_that_has_a_backup` fails with the hashes alone. No test shows a backup that is spoilt without them.
`no_use_of_a_delta_that_has_changed_returns` tries a retraction, a checkpoint, the backup's log, a look back and a tail.
`known_bug_a_log_that_changes_under_an_unsaved_write_stops_no_node` shows the exit.
