# 2103 Two limits, and a cancel that left a fence

Subject: backups. State: current.

`import --cancel` now refuses unless every server that may be fenced has been opened or named as gone, and two open bugs that no server can fix have become limits in the guides.

**The cancel.** It listed the servers that it could not reach only once it had connected to the source. With a whole Redis Cluster down, that list stayed empty, and it exited with 0. The list now starts with every server, and shrinks only when the fence has come down. So a failure while lowering it counts too.

Its warning advised `go-back --from`, which closes a cluster that may have fenced the source. That must stay, since nothing tells a cancelled move from a finished one whose clients are served here. The advice now says so, and is given only if a cut-over has begun.

**Staged keys.** A flush, and so the end of an import, replaces a finished restore's job. Both now remove the keys that it had staged.

**A source whose files are made anew restarts open.** It serves before any node can reach it. `import --finish` could refuse while the source answers, but the guide has always said to finish first and shut down afterwards. So it only stops promising that the source "goes on refusing its clients", and says why to shut it down.

**An accepted loss can be undone.** The inputs are those of a plain restart ([1453](1453-a-host-remembers-an-accepted-loss.md)). The cure is already a step of the runbook, which now has the conditions beside it.

**Tests.** `an_import_is_not_cancelled_while_a_whole_source_that_may_be_fenced_is_down`, `staged_keys_are_removed_once_a_flush_has_ended_their_job`, `finishing_warns_that_a_source_whose_files_are_made_anew_restarts_open`, `an_accepted_loss_is_undone_if_no_trace_of_it_can_be_reached`.
