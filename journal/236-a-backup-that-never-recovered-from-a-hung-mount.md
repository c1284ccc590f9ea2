# 236 A backup that never recovered from a hung mount

Subject: backups. Kind: bug. State: current.

A task whose call on a directory hangs is run again beside it.

**How it showed.** The backup's mount hung, and was detached with `umount -l`. The directory worked again, but the backup stayed behind until the nodes were restarted.

**Cause.** A call on a directory has no time limit, and a node sends no segment until the one before is stored. The thread that hands out the tasks could hang too, since it opened the store.

**Fix.** A task is run again on another thread once one of its calls has taken 10 s, or a third of the task's age if that is more. The first attempt to end gives the outcome. Any task may be run twice, and
no attempt is failed, so a directory that is merely slow still gets there. Stores are opened by the tasks' threads.

**Cost.** A hung call keeps its thread and its object: about 25 threads for each task after a day. The backup goes on within 10 s of the repair, or a third of the hang's length.

**Test.** `a_task_whose_call_never_returns_is_run_again`.

**Afterwards.** On a slow directory the attempts that had been overtaken ran on, each with a lane in memory. Now they end at their next call: `an_attempt_that_has_been_overtaken_reads_no_further`.
