# 581 The scrub kept the borrowed room

Subject: rebuilding. Kind: bug. State: current.

Only reads prolong what a cache borrows.

**How it showed.** After a shift in timing, `a_read_that_is_larger_than_a_stand_ins_cache_borrows_its_nodes_room` said that the room was not given back.
In that run it had been. But a trace of further reads, with either timing, showed a cache that kept its borrowed room, and grew while no client read.

**Cause.** Caches [give the room back](246-a-stand-in-needs-no-room.md) once they have not grown for 2 s. The slow scrub has a few pages decoded several times a second, and never ends.
So the caches took the room that their node had for lanes, or most of its tmpfs, with pages that nobody read.

**Fix.** Pages that a scrub has asked for do not count as growth.

**The old test.** It took a second read that decoded under 16,000 bytes as proof that the pages had been kept. But the scrub brings some of the same keys back meanwhile, well within the cache's own limit.
It had passed by 128 bytes. It now looks at the size of the cache, and counts the bytes that are decoded from the end of the first read.

**Test.** `the_slow_scrub_keeps_none_of_the_room_that_a_read_has_borrowed`.
