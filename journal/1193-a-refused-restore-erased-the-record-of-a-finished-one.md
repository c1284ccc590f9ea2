# 1193 A refused restore erased the record of a finished one

Subject: backups. Kind: bug. State: current.

A restore that its trial refused had taken the place of a finished job, whose command then repeated it over later writes.

**Found by.** A tester of these fixes (a model), as second-runbook-3.

**Fix.** The map keeps the finished job aside during a trial, and puts it back when a refused or cancelled trial is ended. A warning was the other option, but "nothing was changed" would have stayed false. If the trial's command is interrupted too, the record stays aside until `restore --cancel`, which `status` asks for.

**Test.** `a_refused_restore_leaves_the_record_of_a_finished_one`.
