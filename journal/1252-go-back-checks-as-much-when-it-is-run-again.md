# 1252 `go-back` checks as much when it is run again

Subject: backups. Kind: bug. State: current.

A second `go-back` opened a source that had crashed since the comparison, so the map now records which masters were compared.

**Found by.** A tester of the live move (a model), as moving-4.

**How it showed.** The source crashed after the lanes had closed for good, and before its fence was lowered. Run again, the command exited with 0, and the source lacked 500 of 500 writes. It then suggested `import --cancel`, which deletes the only copy.

**Cause.** The phase `GoneBack` shared its code with `--lose-unsent-writes`.

**Fix.** The change of the map that closes the lanes also stores each master's run id, replication id and count of evictions. Every run checks them just before it opens the source. If one differs, the command refuses, and `--resend` fills that master from the closed lanes. The controller refuses to cancel the import until the source has been opened.

Returning to the phase `WayBack` would have been less code. But the first run may have opened some masters already, and both sides would then serve.

**Test.** `a_source_that_crashes_as_it_is_opened_gets_every_key_again_or_stays_closed`.

**Cost.** After such a crash neither side serves until the operator has chosen.
