# 1418 A drain took the room for rebuilds

Subject: operating. Kind: bug. State: current.

A drain is refused if the lanes would then take over 95% of the room of all but two of the other hosts.

**Found by** a tester of racks (a model), as racks-4. Two of twelve hosts were drained from a cluster that was 96% full, with no warning. After two deaths, 87 of 160 stripes were never repaired.

**Cause.** A drain only checked that each lane had a node to go to. It counted all of that node's room, with the part that is kept for two lost hosts.

**Fix.** The controller adds up the lanes, and compares them with what the staying hosts may fill. A node that is away can still be drained, since that takes no further room.
The tester suggested scaling the fullest node's percentage. That would refuse a drain just after a new node has joined, which is the way to replace a host.

**What is left.** The sum knows nothing of racks, or of hosts too large to be filled. There a drain can still pass, and `status` then warns.

A tester (a model) who reviewed this found two more gaps, which 0.2.0 has too. Neither is mended.

- The sum also leaves out the bound for groups, so twelve hosts that were 75% full were drained to nine, and refused writes (second-protection-3). The controller should use the nodes' own formula.
- Nodes count a drained member towards their limits while it runs. Eight hosts so took 37% too much, and could not repair one death (second-protection-2). `known_bug_drained_nodes_that_still_run_count_towards_the_limit_on_writes` shows it.

**Cost.** In a nearly full cluster, add the new host before you drain the old one.

**Test.** `a_drain_is_refused_if_it_would_take_the_room_for_rebuilds`.

[1720](1720-drained-nodes-counted-as-room.md) and [1721](1721-a-drain-asks-the-nodes-own-rule.md) have since closed both gaps.
