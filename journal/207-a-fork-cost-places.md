# A fork of the map cost places, or whole nodes

**How it showed.** A controller was cut off with three nodes, and lost with its store. Once the partition had healed, every node was running and a tenth of the keys were
refused for good. And a store that was set back while lanes moved cost a place, so that two deaths lost keys.

**Cause.** Where both timelines had changed a stripe, [the merge](012-a-store-that-forgets.md) rebuilt each place on which they differed, and failed if there were over m.
It could do no better, since either side might have saved writes, and nodes freed pages as soon as their own side's map dropped them.

**Fix.** A side that never ran now changes nothing that cannot be undone, and the merge finds out which side that is.

- A stable mark rises only in an epoch that k whole holders have entered, and that is not halted. Only acknowledgements used to wait for that.
- A node frees the pages that its map has dropped only once a controller says that such an epoch has been reached.
- A side has saved nothing if over m of its places are on the other side, if the other has rebuilt a lane, if it has only halted, or if one of its parities is on the other side.
  The other's stripe is then taken whole, layers and all. A holder that the idle side lacks begins a new incarnation on its old pages, since it may have been frozen or fenced.
- A node begins the layers that it was given on the other timeline, whatever their versions.

A first attempt only let a halted side yield. It lost more: the target of a move that this side had cancelled had freed its copy.

**Cost.** A moved lane's old pages, and a place's layers, stay for a heartbeat or two longer, and for as long as their stripe is halted or no controller hears k of its holders.
Heartbeats, the messages to nodes and the map have changed.

**Still open.** Both sides may seem to have run. At 6+2 that takes more than two unknown places, so the merge waits for the nodes that are away. At 4+2 two failures can do it, if each side has changed
the stripe's holders, has two of the others, and has no living parity in common with the other. After 10 s the places that differ are then rebuilt, and count as failed. So it is at once with k under m+2, where both sides can really save writes.
Only the failed nodes knew which side they were on. Choosing by the lanes' positions was rejected: the sides give one position to different deltas, so a wrong choice need not show.

**Tests.** `a_move_that_only_one_timeline_has_finished_costs_no_place`, `a_timeline_that_has_only_halted_costs_no_place_and_strands_no_node`, and for what is open
`known_bug_a_fork_costs_a_place_if_nobody_can_tell_which_side_ran`. The simulator excuses no place after a merge of intact nodes, and restarts strays only under a narrow code.
