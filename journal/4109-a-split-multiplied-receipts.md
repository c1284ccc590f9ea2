# 4109 A split multiplied receipts

Subject: clients. Kind: bug. State: current.

Every target got every receipt, so a split by six overfilled tables that had been a third full.

**Found** by tickets8-2: over 20,000 of 90,000 repeats got `UNCERTAIN forgotten`.

**Cause.** A receipt did not know its hash slot.

**Fix.** It follows its slot ([4100](4100-a-receipt-knows-its-origin.md)).

**Cost.** A client that has written in several slots of a lane still takes one slot in each target, for its marks.

**Test.** `a_split_divides_the_receipts_and_keeps_each_fence_wherever_its_client_has_been`.
