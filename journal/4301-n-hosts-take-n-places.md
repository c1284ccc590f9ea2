# 4301 Any n hosts take at most n places

Subject: failures. Kind: bug. State: current.

No version of the map may add an heir or a recorder if some n hosts would then take more than n places of the stripe with them.

**Found by** zones8-1. While hosts of one zone were away, two failures lost 2 to 6% of the saved keys.

**Cause.** That a recorder's host has nothing else of the stripe was checked only when the recorder was chosen. Heirs and moves merely preferred other hosts, and a zone of three has no other. Both hosts of a pair then had a place each, and both copies of a third.

|rule|verdict|
|---|---|
|A host with half a place gets no place.|Safe, but a dead host's lane would not be rebuilt during an outage, though one heir on a pair is harmless.|
|A host with two halves gets none, and only one host of a pair gets one.|Enough for m = 2. At m = 3, a chain of two recordings with a place at each end costs four places.|
|**Try the sets of hosts.** Only hosts that share recordings can cost more than their number, so the sets grow along those.|Built, as `cluster::Exposure`. A stripe with no recording has one set to try.|

The planner asks it in `used_domains`, which every choice of a holder goes through, and for each pair of recorders. A place that it bars gets a stand-in and recorders, so writes go on. A recording that begins cancels a move, and a move is checked again before its switch.

**The rule binds a step, and not a state.** The first idea was to put it in `ClusterMap::validate`. But a sound history can break it: hosts are given other labels, or a recording loses a copy. Maps of 0.4.0 may break it too, and must open. So `validate_step` asks whether the new pages could have been added one by one.
Nodes do not check it, since they must follow controllers of 0.4.0 and may be sent many steps as one.

A stripe that already breaks the rule is mended when its recordings are taken in or rebuilt. If its holders are all whole, the lane on the recorder's host also counts as misplaced and is moved. [5002](5002-an-exposed-map-is-mended.md) does that for the others.

**Cost** (zones9-4). The rule cannot tell a holder that is away from one that is gone. So recordings that will never be used can bar the only free host, and a later death is then not rebuilt. Five deaths, one by one, lost keys that 0.4.0 kept. [5001](5001-wide-recordings.md) mends that.

**Tests.** The simulator tries every set of m hosts in every stored map that has recordings (`check_recorders`). `no_pair_of_hosts_does_after_a_long_pause_in_each_living_zone` and `no_pair_of_hosts_does_after_a_drain_in_the_outage` destroy each pair after those histories. `only_one_of_two_recorders_hosts_is_given_a_place` is the controller's.
