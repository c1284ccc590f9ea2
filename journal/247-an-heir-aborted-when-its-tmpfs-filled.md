# 247 An heir aborted when its tmpfs filled

Subject: files. Kind: bug. State: current.

It caches what it has no room for, within a bound.

**How it showed.** An heir had decoded tens of thousands of scattered pages when its tmpfs filled. The next one ended the process.

**Cause.** To spill made a mapping for each gap in the file, and passed the kernel's limit on mappings.

**Fix.** An heir no longer spills for lack of room ([204](204-a-full-tmpfs-cost-lanes.md)): it caches at most 64 MiB a node, and then starts afresh. A region that does spill takes one mapping.

**Cost.** Keys that were dropped from the cache are decoded again.

**Tests.** `a_file_with_many_gaps_spills_into_a_few_mappings`, `an_heir_with_no_room_serves_every_read_and_is_still_a_layer_after_a_restart`.
