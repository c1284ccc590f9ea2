# 1326 A gateway's cursor did not fit in a double

Subject: clients. Kind: bug. State: current.

The cursor of a reshaped cluster takes 53 bits.

**Found** by a tester of leads (a model), as leads-11. After a reshape, node-redis 4 saw under 9% of the keys, and went round for ever or got an error.

**Cause.** The layout stood in bits 46 to 60, and that library keeps the cursor in a JavaScript number.

**Fix.** A position is the number of a bucket, and needs only 24 bits in a lane with under 16 million buckets. So the layout, the slot and the position fit in 53 bits with a mark. A larger lane gets a longer number, which other clients still take.

A hash of seven bits for the layout, as the tester suggested, would miss one reshape in 128, and that scan would skip keys in silence.

**Test.** `a_cursor_of_a_reshaped_cluster_is_exact_in_a_double`.
