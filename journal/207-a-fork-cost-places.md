# 207 A fork of the map cost places, or whole nodes

Subject: map. Kind: bug. State: current.

The side that never ran yields, and has freed nothing. The living speak for the dead.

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

**When the holders that knew have died.** Both sides may seem to have run. At 6+2 that takes more than two unknown places. At 4+2 two failures can do it, if each side has changed
the stripe's holders, has two of the others, and has no living parity in common with the other. After 10 s the places that differed were rebuilt, which lost saved writes with only two failures.
If over two differed, the sides stayed apart, and `accept-loss` could go on from the one that had not run.

But no write is saved in secret. Its owner has heard from k holders in that epoch, and m parities have heard from the owner. So the timer is gone, and:

- Each node remembers the latest epoch that each peer has announced in each stripe (`node/src/seen_epochs.rs`). A controller asks for that while a merge is undecided. A dead holder that was seen on one side was never on the other.
- If none was seen, the controller halts the stripe on its own side, so that nothing can be saved there from then on. Once its holders have entered the halt and still have seen only each other, that side is idle, and yields.
- Otherwise the merge waits, and `status` says so. Only an operator who gives the absent nodes up ends that. The places that differ are then rebuilt or, if they are too many, [are lost with the rest](495-a-refused-request-that-ended-a-fork.md).

Choosing by the lanes' positions was rejected: the sides give one position to different deltas, so a wrong choice need not show.
With k under m+2 both sides can really save writes, and the places that differ are rebuilt at once, as before.

**Cost.** A node keeps an entry for each peer of each of its stripes, and the notice of an epoch names its stripe. While one stripe is undecided, no other is merged either.

**Across restarts.** That record was only in a process's memory, so the stripe waited for good if the holders that saw the dead were restarted too. Each node now keeps the latest epoch of up to 255 peers in the file `sightings`,
and reports them even before it has joined. That costs a page in the directory, and one write in place for each peer that announces a later epoch.

**Still open.** A sighting stays true whatever becomes of the directory. That there is none does not: the file may be old, or a write of it may have failed, and a side that is wrongly called idle loses saved writes.
So only a process that has run since the fork vouches that it never saw the dead. If they died unseen and the others have been restarted, the stripe still waits, and its operator can only give lanes up.

It was tried to have each node write its whole record to a file before it acts on a notice, and seal that in the clock file. That passed the test, and was undone. A directory that is set back whole would hide a sighting,
so a side that had saved writes could yield, where it now waits. No record in a directory can prove that nothing was seen later. It also rewrote the file for every notice of a failover, and still left the stripe waiting once a restarted holder had its place back.

**Tests.** `a_move_that_only_one_timeline_has_finished_costs_no_place`, `a_timeline_that_has_only_halted_costs_no_place_and_strands_no_node`, `a_fork_costs_no_place_though_the_holders_that_knew_which_side_ran_have_died`,
`living_holders_tell_which_side_of_a_fork_the_dead_have_run_on`, `a_halted_side_of_a_fork_whose_holders_never_saw_the_dead_yields`, `a_fork_that_nobody_can_decide_waits_for_the_absent_however_long`,
`a_fork_that_nobody_can_decide_ends_when_the_absent_are_given_up`, `restarted_holders_still_tell_which_side_of_a_fork_the_dead_have_run_on`, and for what is open `known_bug_a_fork_stays_undecided_if_two_holders_die_unseen_and_the_others_restart`.
The simulator excuses no place after a merge of intact nodes, and restarts strays only under a narrow code.
