# 216 Scans and counts in a halt passed over the missing keys

Subject: clients. Kind: bug. State: current.

The node that shows lost slots says `CLUSTERDOWN`.

**How it showed.** With three of eight nodes paused, `SCAN`, `KEYS` and `DBSIZE` over all masters gave 6,500 of 8,000 keys with no error. A lost slot's count was 0, and a flush said OK.

**Cause.** Lost slots are shown at a living node, so that clients can start. That node's sweeps covered only the lanes that it served.

**Fix.** That node answers them with `CLUSTERDOWN`, and so does every node for the keys of a lost slot. `RANDOMKEY` there says so only if it finds no key. A node with a lane in a halted stripe refuses a flush before it empties any.

**Cost.** That node's own keys cannot be listed or counted during a halt, but slot by slot.

**Test.** `in_a_halt_no_scan_count_or_flush_passes_over_the_slots_that_are_out_of_reach`.
