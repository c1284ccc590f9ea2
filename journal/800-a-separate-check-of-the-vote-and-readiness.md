# 800 A separate check of the vote and of readiness

Subject: map. State: current.

No change is proposed while the store cannot be written, the last resort waits for an operator if most state directories may come back, and two kinds of bystander no longer hold `/readyz` up.

A separate check read the vote, readiness, formation, `accept-loss` and resumed heirs, and then played histories against them. The figures for real processes are single runs on loopback, with 1,000 keys that were written before the faults.

## What broke

**1. A change that had won waited for the store, and then lost data.** The store was full. An owner paused for 3 s, and its replacement won the vote. The owner came back and served. Later the chosen spare died, and so did m holders.
When the store had room again, that change fenced the living owner in favour of the dead heir. 251 keys were lost, where 0.1.0 lost none: it planned afresh after each failed swap.

[700](700-a-vote-on-each-version.md) had refused only operators' requests while trial writes fail. Now nothing is planned then, and that history loses no key. Repairs thus wait for a trial, so a failed one is repeated after 0.1 s and not 2 s.
A change can still win in the 3 to 5 s before the failure shows, and then waits as long as the store does. Its heir counts as a holder from the vote on, as if the store had failed a moment later. To take such a change back would need a vote on a version that no store has.
It is a known issue, with two fixes left to try: a trial write beside each round of votes, or handing a change that has won to the nodes without waiting for the store.

**2. The map forked.** Five nodes of nine were started on a wrong, empty state directory. Each had a successor on its socket, so the last resort went on unasked. Then all were stopped, the right directories and an old store were put back, and those five were started first.
Their votes were a majority of the old version. The other four were turned away as another timeline, and 606 keys were out. With 0.1.0, only the 172 that had been rebuilt into the wrong directories were.

A socket shows that a process has ended, but not that its vote is gone. So if the unheard state directories have most of the votes, only a plan that accepts the loss may use the last resort. The operator need not vouch for those sockets.
[722](722-lanes-that-nothing-can-vouch-for.md) turned that down for every last resort, since stripes that are in no doubt then wait unrepaired. That price is now paid only where a fork is possible. After reboots it was paid already, since a socket names its boot.
The same history now ends with no key out. The directories can still fork the map if they come back to an old store after their loss was accepted.

**3. Two nodes kept every restarted node unready for good,** in a cluster that was `protected`. One belonged to another cluster, and was called "joining". The other had been replaced because only the controller reached it, and was called "just stopped".
`safe-to-stop` asks the same. Now a node that can never join is not listed as waiting, and a silent one does not count as restarting.

**4. An orchestrator that starts servers one at a time never gets past the first,** if several are down. With all six stopped, every key stayed out, where 0.1.0 was protected in 10 s. With two of six stopped, writes stayed refused.
No earlier yes is safe, since a rolling update would take it as leave to empty the next server. So this is a limit: the runbook and the changelog ask for parallel starts.

**5. `accept-loss` gave up a lane that two running nodes had.** Seed 3189 of 4,000 showed it after the second fix, though reboots could reach it before. An heir was restarted before it had heard of its lane.
It began that empty layer only on joining, and with no quorum it joins only as the loss is accepted. So the former owner's lane seemed to have no way back. A restarted node now offers such layers as soon as it has the map, and the request waits for that.
An heir that has kept no lane at all is sent no map until it joins, so its place still counts as failed in that case.

## What held

|history|runs|
|---|---|
|Chains of 14 faults in fleets of up to 60 nodes and three pods: hosts, racks, restarts of all or half, pauses, drains, joins, and a store that is frozen, set back or emptied.|627 of 628 seeds healed with no operator.|
|Rolling updates gated on readiness alone, with empty and intact volumes, new hosts, and a mishap of the controllers, the store or the network at each step.|In 410 seeds no node was ready while a failure counted, and none hung.|
|An heir through 25 random kills, pauses, stalls, broken returns and deaths of one other holder, under writes.|861 seeds, with no lost write or damaged page.|
|Real processes: three such rolling updates; restarts of all at new addresses with m dead and the store lost, also from 0.1.0; full tmpfs with a vote of 17 KB and a restart of all, or with a store set back.|No key out or wrong.|

Those seeds ran before the fixes. In the one that failed, 168, three hosts died just as a frozen store thawed, and one had the heirs of a change that had won. That led to the first finding, and lies within what is left of it.

I had guessed that a full tmpfs would cost large votes their files. The reserve covers them. Formation with an empty store was only read, and showed nothing beyond the limits in [721](721-an-empty-store-takes-only-a-named-cluster.md).

## Tests

`a_pause_while_the_store_is_full_costs_no_place_once_it_has_room`, `the_map_does_not_fork_when_most_state_directories_come_back_to_an_old_store`, `a_lane_is_kept_though_its_restarted_heir_had_never_heard_of_it`, `a_stray_node_of_an_earlier_cluster_holds_no_rolling_update_up` and `a_replaced_node_that_only_the_controllers_reach_holds_no_update_up`.
The first few seeds of each random history are kept in the simulator's scripts `covered_failures.rs`, `rolling_updates.rs` and `resumed_heirs.rs`.
