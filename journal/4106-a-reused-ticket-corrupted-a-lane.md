# 4106 A reused ticket corrupted a lane

Subject: clients. Kind: bug. State: current.

A merge gave one ticket a note and a receipt, and compaction then repointed the wrong one.

**Found** by tickets8-8: 510 to 680 of 59,000 confirmed keys were missing.

**Cause.** A copied receipt replaced a note only if it was pinned. Compaction found a long reply's slot by its ticket, and got the note. The real slot later freed bytes that held keys.

**Fix.** A copy of a receipt removes any note of its ticket. Compaction finds a slot by the address that it holds, which also suits lanes that 0.4.0 has left with two. `Keyspace::check` asserts one entry for each ticket. A divided request whose ticket has a note gets an error, and no longer panics.

**Cost.** None.

**Test.** `clients_that_break_every_rule_damage_no_lane`.
