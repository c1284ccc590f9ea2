# 1162 An exported stream crashed the server that loaded it

Subject: formats. Kind: bug. State: current.

Servers disagree on how to store an item of exactly 16,383 bytes, so `export` refuses such a stream by name until the operator says which layout to write.

**Found by.** A tester of backups (a model), as backups-2.

**How it showed.** A stream had a value of 16,378 bytes. Valkey 9.1 and Redis 8.8 loaded the export, and crashed at the first `XRANGE`. Values one byte longer or shorter were fine, as was Redis 7.0.

**Cause.** Behind each item of a listpack stands its length. For 16,383, Redis 7.0 writes three bytes and the newer servers two, with no change of the format's version. We chose by vendor, but the vendor does not tell.

**What was tried.** No bytes are valid in both layouts. A string of that length has only one encoding, so the item cannot be made longer or shorter, and a stream has no form without listpacks.

**Fix.** `--stream-layout old` or `new`, which is needed only if there is such a field or value.

**What remains.** `DUMP` cannot know who will read its payload, and writes the new layout, as the newer servers do.

**Test.** `a_stream_that_servers_store_in_two_ways_is_exported_only_in_the_layout_that_is_named`, against real servers of both kinds.
