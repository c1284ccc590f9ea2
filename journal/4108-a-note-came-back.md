# 4108 A note came back

Subject: clients. Kind: bug. State: current.

The note of a blocked pop outlived its fence and its receipt, so that the pop ran late, or twice.

**Found** by tickets8-4 and stress8-1.

**Cause.** A note outranked every floor, though only a floor covers a forgotten fence. A split copied it to every target, and a merge brought one back.

**Fix.** A note follows its hash slot, and counts only while its client's marks are there ([4100](4100-a-receipt-knows-its-origin.md)). A forced mark keeps the client's `oldest` in the fence.

**Cost.** At cluster version 4, a pop that has waited for minutes may have to take a new number after a reshape.

**Test.** `a_note_follows_its_slot_and_does_not_come_back_in_a_merge`, `a_note_does_not_outlast_the_fence_that_has_passed_it`.
