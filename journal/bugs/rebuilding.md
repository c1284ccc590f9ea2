# Rebuilding: bugs

<!-- generated -->

- [246 A stand-in needs no room](../246-a-stand-in-needs-no-room.md). It decodes on demand, into a bounded cache.
- [367 A scrub beside a stand-in that is only a cache](../367-a-scrub-beside-a-cache.md). The stand-in decodes what the scrub asks for.
- [368 Stand-ins in each other's racks](../368-stand-ins-in-each-others-racks.md). A provisional stand-in keeps no heir out of its rack.
- [519 Room was given twice](../519-room-was-given-twice.md). An heir that awaits its length keeps its room.
- [580 Room was still given twice](../580-two-stand-ins-in-one-room.md). The controller keeps room for every stand-in that a node may choose.
- [581 The scrub kept the borrowed room](../581-the-scrub-kept-the-borrowed-room.md). Only reads prolong what a cache borrows.
- [582 A moved lane took no room](../582-a-moved-lane-took-no-room.md). A lane counts before its takeover ends.
- [592 A stand-in that was never rebuilt](../592-a-stand-in-that-was-never-rebuilt.md). A new parity's retries took the bandwidth of the rebuild that it waited for.
- [780 A read that a stand-in never finished](../780-a-read-that-a-stand-in-never-finished.md). A large read may use private memory when the tmpfs is full, and is refused with its cause when the node's memory is.
- [1371 One good tick shows no recovery](../1371-one-good-tick-shows-no-recovery.md). A cold read passes over a holder that was late in either of its last two judged ticks.
- [1413 A busy source says so](../1413-a-busy-source-says-so.md). A node tells its peers how long its clients hold its thread, so that they do not take that wait for a full link.
- [1414 A floor behind the clients' queue](../1414-a-floor-behind-the-clients-queue.md). A repair keeps its floor however long others make the network's queues, and limits only what it adds to them.
- [3153 Descriptors for the links](../3153-descriptors-for-the-links.md). A node holds up to 96 descriptors back for its links, and gives up its bulk connections when it runs out.
- [4309 A slow host's room serves repairs](../4309-a-slow-hosts-room.md). Lanes may be moved onto a slow or draining host to make room for an heir, and no lane leaves a slow host while an heir lacks room.
- [4802 Full links closed the bulk connections](../4802-full-links-closed-the-bulk-connections.md). Stripes with no slack were not repaired while clients filled the links.
- [4803 A rebuild fetched the pages that it had](../4803-a-rebuild-fetched-pages-twice.md). A rebuild asked for whole spans, though clients' decodes had brought some of their pages.
