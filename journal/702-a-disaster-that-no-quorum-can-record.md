# 702 A disaster that no quorum can record

Subject: map. State: current.

With no quorum, a controller tells the status and the nodes which members are away, so that both behave as in a halt though the map stands still.

**Problem.** Beyond m failures, keys must get `CLUSTERDOWN`, and `status` must name the lost slots. Both came from a halt in the map. With [the vote](700-a-vote-on-each-version.md), three deaths among six nodes leave no quorum to write one.
In the prototype `status` said `unknown`, and clients were sent to dead nodes. A dozen of the controller's scripts failed on that.

|option|verdict|
|---|---|
|Write halts with no vote.|That is a fork, and brings the merge back.|
|Each node says `CLUSTERDOWN` once it cannot reach over m holders.|A node knows only of the peers that it has sent to. And one that is merely cut off would refuse keys that a `MOVED` would have got served. It does nothing for `status`.|
|Call it a limit.|It weakens a promise in the commonest test of it.|
|**The controller sends a hint.**|Built.|

**The design.** A `Standstill` lists the members that are worse off than the map says. The status and each node apply it to a copy of the map, with the halts that follow. So no code for routes, scans or advice has changed.
It only ever has requests refused, so a wrong one costs time and no answer. It is bound to one version, and lapses after 3 s unless it is repeated.
A controller sends none while it cannot use its store or defers to another, and none to a node that the map calls away, since that node may be cut off from a majority that goes on.

**What the simulator found in my first version.**

- The hint outlived its controller, and a healthy cluster refused keys for seconds. Heartbeats now say that a node has one, and any controller that hears a quorum ends it.
- The keys of a dead owner are out even if its stripe is not short, since it gets no heir. The status listed them nowhere, in one seed of 400. They are now `stranded_slots`, as are those of a restarted owner that cannot join.
- A controller that heard exactly half of the members told of a disaster, though another had just called all of those dead. One that hears only such members now says `unknown`.
- The keys of a node that was heard, and only blamed for bad links, were called lost while it served them (seed 7000068). They are now doubtful. I first left such a node out of the hint, but then its peers no longer reported the leases that they had lost.
- When a returning holder brought the quorum back, the stripe counted as about to be whole, so the halt was never written. If the return stuck, no slots were named. A stripe that was short before that plan is now halted.

**What is left.** A controller on the lesser side of a firewall that rejects sees what it would see after a disaster. If no controller runs on the other side, it calls served keys refused. Release 0.1.0 did the same, and also halted their stripes. The status now says that it cannot tell the two apart.
If the only survivors are nodes that the map already called away, their word on closed ports does not count. The health is then `unknown`, with the slots listed as doubtful, where 0.1.0 went on to `unavailable`.

**Tests.** `keys_beyond_repair_are_refused_and_named_though_no_quorum_is_left_to_halt_their_stripes`, on real processes, and the later scripts of `controller/tests/scripts/voters.rs`.
