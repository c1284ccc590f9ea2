# 1368 A last receipt at a reset

Subject: clients. Kind: bug. State: current.

When a connection is reset, the node asks the kernel once more whether the reply to its last `EXEC` had arrived.

**Found** by a tester of these fixes (a model), as mended-clients-5. No release had the bug.

**How it showed.** A program of ioredis exited with a reply unread, 3 ms after its watched transaction. The next program's plain `MULTI` got `UNCERTAIN`, 23 times of 24.

**The cause.** [Receipts](1352-a-mark-lasts-until-its-reply-arrives.md) were asked for only every 10 ms, and a reset lost every mark that had none.

**The fix.** The connection notes where the reply to its latest marked `EXEC` ends. The kernel keeps its count of unacknowledged bytes after a reset, so the node can still compare the two.

**Cost.** One `ioctl` for each connection that is reset.

**Test.** `a_reset_loses_no_watch_whose_exec_has_been_answered`.
