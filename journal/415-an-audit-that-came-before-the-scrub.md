# 415 An audit that came before the scrub

Subject: testing. Kind: bug. State: current.

The simulator took a bit that it had flipped for a torn stripe.

**How it showed.** A seed of the simulator reported a torn stripe, in a parity in which it had itself flipped bits.

**Cause.** The checker was wrong. While a stripe is halted or has no quorum, a calm begins with an extra audit, before the stopped nodes are started and the scrub is run. Only a scrub mends a parity.

**Fix.** That audit leaves out the parity lanes in which the simulator has flipped a bit. The one that ends every calm still compares them all.

**Another mistake of the checker.** Two seeds called a status false that counted on a place whose lanes' files had been overwritten with a copy. The copy had the very same bytes, so nothing had failed.
The simulator now compares the files itself, and such a node must keep its lanes.

**And a third.** A paused controller carried out a request for 788 B/s only once the audit had begun, and a move then seemed stuck. The audit now raises the rate again, as the recovery and the scrub do, but only after a storm ([465](465-a-review-of-the-changed-tests.md)).

**Tests.** `a_flipped_parity_is_left_out_only_of_the_audit_before_the_scrub`, `files_that_are_overwritten_with_their_own_bytes_are_no_failure`.
