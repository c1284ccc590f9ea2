# 1997 A resend sent nothing

Subject: operating. Kind: bug. State: current.

After a finished `go-back`, `--resend` sends the keys or fails.

**Found by** a tester of the operator's tools (a model), as steward-4.

**How it showed.** The source crashed just after it was opened, and lost 200 writes. `--resend` exited with 0, sent no key, and named the command that deletes the only copy.

**Cause.** With no record of the compared masters, an open master counted as whole. A refused `--lose-unsent-writes` had erased that record too.

**A first fix failed.** It had a resend with no record doubt every master. A new tester (a model) showed that this advised overwriting healthy masters, and emptied the source if Stripewell's own loss had been accepted since.

**Fix.** The map keeps the compared masters until the job ends, or a loss changes the lanes. A resend [asks for consent](1996-a-resend-overwrote-a-reopened-source.md) only for those that have changed, and is refused with no record. `--lose-unsent-writes` still gives the writes up first, so that an import can be cancelled when its source is gone. It now says so.

A source that crashes once it is open has only its own durability, so `go-back` may still exit with 0 just then.

**Tests.** `a_resend_fills_a_source_that_has_crashed_just_after_going_back`, `a_resend_after_going_back_leaves_the_masters_alone_that_have_not_failed`, `lanes_that_were_lost_after_going_back_are_not_sent_to_the_source`.
