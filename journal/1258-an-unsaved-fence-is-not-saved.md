# 1258 An unsaved fence is not saved

Subject: backups. Kind: bug. State: current.

`--unsaved-fence` saved the fence all the same, so the choice is now in the map, where the nodes read it too.

**Found by.** A tester of leads from a reading of the code (a model), as leads-15.

**How it showed.** The source's file was rewritten, and after a restart it had [lost all its transactions](1251-a-saved-fence-and-the-append-only-file.md).

**Cause.** The flag only overrode a refusal. The save was tried first, as the test of whether it works.

**Fix.** Obstacles are foreseen from the server's settings, with no trial. The job records what the operator allows, so a node that raises the fence again does not save it either. A fence marks itself when it is saved, and only such a fence is saved when it is lowered.

That first seemed enough. But Sentinel sends `CONFIG REWRITE` in every failover, which saves the fence behind our back. So `cut-over` has the append-only files rewritten all the same, once the pause is over.

**Tests.** `no_file_of_the_source_is_written_if_that_is_forbidden_or_would_expose_a_secret`, `an_unsaved_fence_that_sentinel_saves_costs_no_transaction`.

**Cost.** A file that cannot be written is now found in the pause, and not before it.
