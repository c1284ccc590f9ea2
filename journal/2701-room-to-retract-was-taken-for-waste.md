# 2701 Room to retract was taken for waste

Subject: speed. Kind: bug. State: current.

An owner's log keeps twice what it needs, and its need includes the room to retract.

**How it showed.** On nodes of 220 MB a pipelined `SET` faulted 0.4 pages, against 0.1 in an earlier build. That hid all that [2700](2700-a-flatter-write.md) had gained.

**Cause.** Since [2128](2128-room-to-retract-and-spare-files.md) a write takes room for its own retraction, which doubles a busy log. A flush cut a log that was over twice its *records*, so it cut at every turn, and the next write took the room again.

**Fix.** The flush compares the log with what it needs. The ledger's twelve bytes for each unsaved byte already cover that.
Faults fell only to 0.3. The guess is that logs of twice the size use up what the ledger lends sooner.

**Test.** `a_flush_leaves_a_log_the_room_that_its_unsaved_writes_need`.
