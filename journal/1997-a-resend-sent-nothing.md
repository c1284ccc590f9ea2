# 1997 A resend sent nothing

Subject: operating. State: current.

After a finished `go-back`, `--resend` sends the keys or fails.

**Found by** a tester of the operator's tools (a model), as steward-4.

**How it showed.** The source crashed just after it was opened, and lost 200 writes. `--resend` exited with 0, sent no key, and named the command that deletes the only copy.

**Cause.** With no record of the compared masters, an open master counted as whole. A refused `--lose-unsent-writes` had erased that record too.

**Fix.** With no record, a resend doubts every master, and so [asks which to overwrite](1996-a-resend-overwrote-a-reopened-source.md). `--lose-unsent-writes` still gives the writes up first, so that an import can be cancelled when its source is gone. It now says so.

A source that crashes once it is open has only its own durability, so `go-back` may still exit with 0 just then.

**Test.** `a_resend_fills_a_source_that_has_crashed_just_after_going_back`.
