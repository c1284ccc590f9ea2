# 4119 A full table forgot a waiter

Subject: clients. Kind: bug. State: current.

Beside thousands of clients, the floor passed a blocked pop before its first note.

**Found** by stress8-4: `BLPOP` failed with no fault, and its timeout never came.

**Cause.** The first note came after 15 s, and a full table may hold only two seconds of receipts.

**Fix.** It comes after a second, or at once if the floor is within 5 s of the number. To note every wait at once would double the writes of a busy queue.

**Cost.** A pop that waits for over a second costs one more write, and gets `NOREPLICAS` sooner where a write would. A table that goes from calm to wholly replaced within that second still forgets it.

**Test.** `a_full_table_does_not_forget_a_pop_that_waits`.
