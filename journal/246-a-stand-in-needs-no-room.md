# 246 A stand-in needs no room

Subject: rebuilding. Kind: bug. State: current.

It decodes on demand, into a bounded cache.

**How it showed.** After two drains of a full cluster, or two repaired deaths, the next failure left half of that node's keys unreadable for good.
Clients were sent to the dead address, and `status` had said that any two hosts could fail.

**Cause.** Even a stand-in, which only reads, had to have room for its whole lane. With none, the lane stayed with the dead node.

**Fix.** The controllers give the lane a stand-in anyway. Every stand-in begins as a cache: it decodes what clients ask for and rebuilds nothing, until its node
has room for the whole lane (`stand_ins.rs`). When a node's caches together pass a sixteenth of its memory, the largest are emptied: every page is absent again,
as after the takeover (`on_demand.rs`). A cache is never reported whole, and never promoted. It gets an heir as soon as some node has room.
`status` now [warns beforehand](206-the-reserve-follows-the-racks.md) that room is short.

**Cost.** Such keys are decoded again and again, at k times their size on the wire. Their stripes refuse writes, as with any stand-in, and their backup stands still.
Any stand-in's rebuild begins up to 0.1 s later.

**Large reads.** A read needs all its pages at once, so one that was larger than the caches never finished. While they grow, the caches may now also take the room that their node has for lanes, or four fifths of what is free in its tmpfs.
They are emptied as soon as an heir claims that room, or after 2 s with no new page. That costs a system call in each turn meanwhile.

**Still open.** A read that needs more than the cache and that room together does not finish: `known_bug_a_read_that_is_larger_than_a_stand_ins_cache_and_room_never_finishes`.
Keeping its pages would let a full node pass its memory, which could be one more failure. A script or a transaction cannot be run in parts.

**Tests.** `a_lane_that_fits_nowhere_gets_a_stand_in_until_a_node_has_room`, `the_keys_of_a_dead_node_are_read_though_no_node_has_room_for_their_lanes`,
`a_cache_is_emptied_though_keys_have_expired_and_its_lane_can_be_taken_back`, `a_read_that_is_larger_than_a_stand_ins_cache_borrows_its_nodes_room`.
