# 1807 Two more ways to forget a finished restore

Subject: backups. Kind: bug. State: current.

A finished restore was repeated over later writes, if a refused command had come in between.

**Found by** a tester of the operator's tools (a model), as disaster-7 and disaster-10. [1193](1193-a-refused-restore-erased-the-record-of-a-finished-one.md) had foreseen the first.

**Causes.** A trial that was refused after its command had been interrupted hid the finished job. And a rerun with "10m ago" was refused, but erased the job so that a second try would pass.

**Fix.** `restore` first ends a refused job, which brings the finished one back. The refusal of a later moment now changes nothing, and prints the command that acknowledges the job. That also stops a script's loop from restoring past the mistake at its second try.

**Tests.** `a_finished_restore_is_not_repeated_after_a_refusal_that_nobody_has_seen`, and `a_restore_that_is_run_again_never_moves_on_past_the_mistake`, which had asserted that the second try passes.
