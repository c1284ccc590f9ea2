# The idea, and the stripe's protocol: decisions

<!-- generated -->

- [001 The main job and the target](../001-main-job-and-target.md). Optimise memory over raw data first, for small values behind stock clients.
- [002 Code the keys and the index too](../002-code-the-index-too.md). Code whole lanes, keys and index included, rather than values alone.
- [003 Takeover and decode](../003-takeover-and-decode.md). After a crash, fence the owner and undo to the lowest position; decode without locks. *Replaced in part by [086](../086-a-cold-key-in-one-round-trip.md).*
- [018 Where the built protocol departs from the modelled one](../018-where-the-built-protocol-departs.md). Map gossip, one stream a peer, retraction and checksums close four holes that the model left. *Replaced in part by [045](../045-leases-from-the-stripe.md).*
- [043 Three things that went unnoticed](../043-bounds-and-checks-that-were-missing.md). Bound what is in flight, try the store with writes, and check every page on a schedule.
- [045 Leases from the stripe](../045-leases-from-the-stripe.md). A stripe's own holders grant read leases, so reads need no controller.
- [061 Leases from the parities, and a hole that they uncovered](../061-leases-from-the-parities.md). An owner asks its parities for leases first, and the others only when it must.
- [086 A cold key in one round trip](../086-a-cold-key-in-one-round-trip.md). Decode the index first, and a cold page directly from any k holders.
- [830 An heir that never ran](../830-an-heir-that-never-ran.md). No epoch is confirmed until its heirs have been heard from, so m holders can prove that a dead heir saved nothing, and the former holder comes back without it.
- [850 A transaction on copies](../850-a-transaction-on-copies.md). A transaction works on private, verified copies of its pages, and goes on in the lane itself only beyond 256 KiB of them.
- [1082 Nodes reopen a reshape's slots by themselves](../1082-nodes-reopen-closed-slots.md). If no controller switches a closed batch in time, one of its holders holds the vote on the next version of the map.
- [1607 Three bugs that lose nothing, and stay](../1607-three-bugs-that-lose-nothing-and-stay.md). The status behind a firewall that rejects had a trial which was not kept, and a broken return and switching slots were only reasoned about. *Open.*
- [2127 A closed source asks its targets](../2127-a-closed-source-asks-its-targets.md). Slots that stay closed in a reshape can be read once m+1 holders of their target say that they have not heard of the switch.
