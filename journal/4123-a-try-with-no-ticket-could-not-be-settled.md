# 4123 A try with no ticket could not be settled

Subject: clients. Kind: bug. State: current.

After `NOREPLICAS` a gateway tried each write with no ticket, and a crash then made it `UNCERTAIN`.

**Found** by record8-4: 12 to 71 of 200 writers.

**Cause.** Such a stripe can save no receipt, but should still answer a script or a pop that changes nothing.

**Fix.** That try keeps a ticket, and `GATEWAY OPTIONAL` lets the node save no receipt if nothing has changed. So whatever runs has one. A verb that forbade changes would have been ignored by a node of 0.4.0, and the write would have run unprotected.

**Cost.** A node of 0.4.0 gives such a script or pop `NOREPLICAS`.

**Test.** `a_write_that_is_tried_in_a_refusing_stripe_can_always_be_settled`, `an_optional_receipt_is_saved_only_with_a_change`.
