# 4131 A table with room forgot young receipts

Subject: clients. Kind: bug. State: current.

A bucket reused slots that were under the floor before it tried to grow, and a reshape gives every target its source's floor.

**Found** by rights9-6: after a flood and a split, about 250 of 10,000 repeats that were 4 s old got `UNCERTAIN forgotten`.

**Fix.** A young slot under the floor is reused only once the table may grow no more.

**Cost.** A new client of a full table asks the node's budget once.

**Test.** `a_table_with_room_keeps_young_receipts_under_a_floor_that_it_has_inherited`.
