# 1271 A fence that Sentinel has saved

Subject: backups. Kind: bug. State: current.

`go-back` left an unsaved fence in a file that Sentinel had rewritten, so it now saves wherever somebody else may have.

**Found by.** A tester of the live move's fixes (a model), as mended-move-1.

**How it showed.** After `--unsaved-fence`, a Sentinel failover and `go-back`, the source restarted fenced, and dropped 200 of 200 new transactions.

**Cause.** [1258](1258-an-unsaved-fence-is-not-saved.md) guessed that only we save a fence. Our first answer, a sentence in the guide, was no fix.

**Fix.** Lowering also saves if the server's statistics show a save, or if the fence is older than its process. For that, a fence names the run id in which it was raised. Saving always would expose the passwords of a source that nobody has rewritten.

**Test.** `an_unsaved_fence_that_sentinel_saves_is_gone_from_the_file_after_going_back`.

**Left.** `CONFIG RESETSTAT` between such a save and `go-back` hides the save, unless the server has restarted.
