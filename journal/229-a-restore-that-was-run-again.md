# 229 A restore that was run again

Subject: backups. Kind: bug. State: current.

The job in the map says what it covers, what was given up since, and what it skipped.

**How it showed.** Run again as a controller came back, a finished `--replace` was repeated over newer writes. Run again after `accept-loss`, as advised, it exited with 0 and a third of the keys missing.
After an interrupted `--lost`, a `--replace` to the same moment did nothing. After the nodes had restarted, the slots that `--skip-damaged` had left empty went unnamed.

**Cause.** The command guessed whether the job in the map was its own from the source and a count of keys, and only the living nodes knew what they had skipped.

**Fix.** The job records whether it is of all lanes, which it has restored, which of those have been given up since, and the slots that it left empty. A job that goes on with another's work inherits that.
A run repeats a job if source, moment and scope are the same. It then starts nothing again, except the given-up lanes, and those only with `--replace`.
The request names the job that the command saw, so a controller with an old map cannot cause a repetition either. A restore that has finished does not fail for want of taking its job out of the map.

**Cost.** More fields in the map's job, in `status`, and in the request. Once a job has ended, nothing tells a second run from a new restore. So the command prints its result first, and ends the job last.

**Tests.** `a_finished_restore_is_not_repeated_whatever_the_count_of_keys`, `a_finished_restore_of_lost_slots_does_not_stand_for_one_of_all`,
`a_restore_that_is_run_again_brings_back_what_was_given_up_and_keeps_the_rest`, `the_map_keeps_the_skipped_slots_through_restarts_and_further_runs`, `a_restore_is_refused_if_its_operator_has_not_seen_the_job_in_the_map`.
