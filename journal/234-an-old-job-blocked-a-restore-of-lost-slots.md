# 234 An old job blocked `restore --lost`

Subject: backups. Kind: bug. State: current.

A finished job says nothing of a new loss.

**How it showed.** A `restore --until` was interrupted, and finished by itself. When every machine was later lost, `restore --lost` failed each time with "this controller hears only 0 of 6 nodes".

**Cause.** The command took itself for a second run with a later moment, and first asked to end the old job. A controller with no quorum takes no such request.

**Fix.** With `--lost` and something lost, a finished job is ignored, and replaced in the same version of the map as the loss. A cancelled job that a loss has held up no longer stands in the way either.

**Cost.** None.

**Test.** `a_restore_that_finished_long_ago_does_not_hold_up_that_of_a_new_loss`.
