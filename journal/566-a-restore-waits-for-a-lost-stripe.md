# 566 A restore waits for a lost stripe

Subject: backups. Kind: bug. State: current.

Every slot stayed closed. The restore is now refused.

**How it showed.** In seed 8143566 a restore had just closed every slot, to check that the cluster was empty, when every node was stopped. Four of six hosts then lost their memory, and one of two stripes was lost. The other was repaired, and its slots stayed closed.

**Cause.** The check ended once any lane was found to have keys, or all were found empty. The lanes of a halted stripe were found to be neither. Nothing was lost by that, and `restore --cancel` opened the slots.

**Fix.** The controller ends the job as `Unchecked` once a lane that has not been reported on is in a halted stripe. A check writes nothing, so every lane opens as it was, and the command says why.
Jobs that have passed their check, and those that have none, such as `--lost` and `--replace`, wait as before.

A refusal can now meet a load: the map forks during the check, one side halts and refuses, and the other finds every lane empty. The merge would have let the refusal win, and opened half-written lanes.
So a job records the version at which it passed its check. If the other side has refused or ended the job without seeing that version, the merge cancels it: half-written lanes are emptied and named, and the others keep their keys.

**Cost.** A halt that would have passed also refuses the restore, which must then be run again. The map's job has a new field and a new phase.

**Tests.** `a_stripe_that_is_lost_as_a_restore_begins_keeps_no_slot_closed_and_nothing_is_loaded`, `a_restore_that_cannot_check_a_halted_stripe_is_refused_and_opens_every_lane`
and `a_restore_that_one_side_of_a_fork_has_refused_and_the_other_has_begun_to_load_is_cancelled` fail without the fix. The seed passes.

**Afterwards.** [635](635-one-rule-for-merging-restores.md) merges a refusal by the same rule as all else, without the version of the check.
