# 851 A redo cursor

Subject: files. State: current.

Owners and parities commit a delta first and then add it behind a cursor, so a write no longer copies and hashes its old bytes into the undo file.

**Problem.** An XOR that was half done can be neither finished nor reversed. So each holder saved the old bytes of every delta in the undo file, hashed them, flagged the change, made it, and committed ([060](060-a-delta-written-once.md)).
An owner did that for each piece of a transaction as it ran, and a parity in another way. A parity also needed as much room in the undo file as its largest delta.

**Design.** `LaneLog::append` is now the one way. It logs the delta, raises the stable mark that came with it, and commits both with a flag that says *redoing*. For each block it then saves the old bytes, moves the cursor with one store, and adds the block.
A restart puts the saved block back and goes on from there with the same code, so it may be killed too. The cursor and two blocks take under 4 KiB, whatever the delta's size.

|option|why not|
|---|---|
|A cursor for each cache line, as in the model.|It needs a fused kernel for each processor, and the format would have to say what a line is. Blocks of 1,920 bytes take one more pass over bytes that are in the first-level cache, and use the kernels that there are.|
|Add first, and commit afterwards.|A restart would have to make the commit itself. But a stream's author is committed with its next change, and the restart does not know it.|
|A cursor in each lane's log.|The lane would need no other file, but the saved blocks would go to cold memory.|
|Hash the saved block.|Each of its bytes must be in the page, old or new, which checks it for nothing. The cursor's word is tied to the delta's hash.|
|Remove the undo file.|Cuts, decodes, fills and transactions that [work in place](850-a-transaction-on-copies.md) change pages with no one delta to redo. They keep it.|

**A bug that the order brought.** A parity still takes a large delta from its log, and hashes it after the use ([645](645-a-delta-of-an-old-log.md)). An old log was put back just after the commit's store, and before its count. The parity added the old delta, which happened to turn its pages into just those that the old log described, and then stopped.
The next process found files that agreed with each other and had the new count, and an heir decoded an overwritten value from them. The simulator's test found this once it tried 32 crash points in place of 16.
The log is now given up before the node stops. Storing the count before the commit word would also have cured it, but a copy taken between those two stores would then have passed for new.

**Format 4.** It differs from format 3 only by the flag and the cursor. A log of format 3 is read as it is, with its undo file, and is raised by one store just before its first delta. Raising it at the start would have ended the runbook's way back to 0.1.0, which is open until new nodes meet a new controller.

**Gain.** See [857](857-the-write-path-step-by-step.md).

**Tests.** `a_delta_is_finished_after_a_kill_at_any_step_and_after_a_kill_of_that_restart` also tears each block in two ways. Others are `a_parity_finishes_the_delta_of_the_right_stream_with_the_right_factor`, `a_log_of_format_3_is_raised_before_it_has_anything_that_the_old_format_lacks`, and with the real release, `a_cluster_of_the_release_is_upgraded_after_kill_9` and `the_release_refuses_its_lanes_once_this_build_has_written_to_them`.
Of 400 seeds, 24 finished a torn delta, and the planted bug `finish-torn-delta` is caught.
