# 1263 A failed save of the opened source is reported

Subject: backups. Kind: bug. State: current.

`go-back` hid that the source could not save its users, so it now fails and names the server.

**Found by.** A tester of leads from a reading of the code (a model), as leads-14.

**How it showed.** `go-back` exited with 0. After a later restart the source answered `NOPERM`.

**Cause.** The result of the save was dropped, since a source with `--unsaved-fence` was expected to refuse it.

**Fix.** A fence marks itself as saved, so a refusal now means that the file keeps the fence. The source is opened all the same, since its clients have nowhere else to go. The command fails, and leaves the mark for its next run.

**Test.** `a_source_that_would_restart_fenced_after_going_back_is_reported`.

**Cost.** None.
