# 256 Inventories in hashes

Subject: memory. Kind: bug. State: current.

Ids and counts took 2.2x, and were counted wrongly.

**How it showed.** Hashes of 40 to 500 ids and counts took 2.2x at 6+2. For hashes of 60 fields, `status` said 1.38x where it was 1.83x, and gave no warning.

**Cause.** Each member had two bytes of lengths, beside about seven of data. Beyond 128 members a tree added three more. And a packed collection's encoding was
counted as raw data, so `status` and the ledger gave credit for the overhead itself.

**Fix.** A packed collection's trailer has the bytes that clients wrote, and only those count. One byte now holds both lengths of a member. A count from 10 to 265
is stored in one byte, and a single digit beside a short name in none (`packed.rs`). A hash stays packed up to 1,024 fields, within the same 8 KiB.

**What arithmetic rules out.** At 6+2 a lane may take 1.7 / 1.33 = 1.27 times the raw data, and at 4+2 1.13. A key takes about 12 B of that, and an expiry 6 B more.

- A field's expiry is 6 B that no client's byte pays for, and its lengths 1 or 2 B. So at 6+2, fields that expire need about 30 B each.
- At 4+2, a key of 110 B has 14 B to spare, and the record and index take them. That goes for strings too, and the guide asks for 200 B there.

**What is left.** [450](450-collections-that-stayed-trees.md) packs more shapes, and tells which still pass 1.7x.

**Cost.** The lane format changes. A packed collection's trailer has 2 B more. A look-up in a hash of 129 to 1,024 fields scans it, at a few nanoseconds a field,
and a change of a field's size rewrites what follows it. `HSCAN` returns such a hash whole.

**Tests.** `inventories_of_100_bytes_to_4_kb_stay_under_the_promise`, `a_packed_collection_counts_as_what_clients_wrote`, `inventories_take_under_the_promised_share_of_real_memory`,
`inventories_match_a_model_around_the_limits_of_packing`, `status_warns_of_sets_of_short_ids_that_pass_the_promise`.
