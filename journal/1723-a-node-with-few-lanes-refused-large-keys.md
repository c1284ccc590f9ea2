# 1723 A node with few lanes refused large keys

Subject: memory. Kind: bug. State: current.

A node's limits on all its lanes, and on all its parities, now leave room for a large key however few lanes it has.

**Found by** a tester of racks (a model), as a lead: one episode had 132 `OOM` replies, in a cluster that was all but empty.

**Cause.** Where racks matter, a node may fill only the share of its memory that its slots are of those that it could come to hold. The bound on parities also follows the slots. With hundreds of lanes that leaves room for a few large keys. With one lane it leaves none.
The episode's log shows a node that died with one lane: it had come back during a reshape, which suspends rebalancing. By arithmetic that lane could take as little as 3 MB of the node's 1 GiB, and the load copied sorted sets of about a megabyte.

Two replays of the episode gave no `OOM`, so that this was its cause is inferred. A direct case shows it on real processes. A host joins twelve in four racks while moves are slow, and owns 18 slots. It refused a hash at 23 MB, which every other node took.
A tester of queues (a model) saw four more, in pods of ten hosts with restarts and reshapes. There a node with one parity could let it take 3 MB, and a lane had 5 MB. That fits this cause, but two loads of ours did not repeat it.

**Fix.** The limit on one lane already allows for a large key, within what an heir can take. The two sums now allow for as much, up to a sixteenth of the node's even share. In the direct case that is 27 MB.
To give such a node its whole even share was not taken. In a full pod its one lane would then use the room that it keeps for its rack.

**Wrong guesses.** That a stand-in's cache had given the `OOM`, or that a returning node's dormant lanes had counted against its limit. Reading ruled out both.
The first fix lacked the sixteenth. In a very unequal pod, whose limit is low, it then raised the limits of many nodes, and a random fleet was no longer repaired.

**Cost.** A node with few lanes may take that sixteenth, out of the twentieth that heirs keep for unevenness.

**Test.** `a_node_with_one_lane_has_room_for_a_large_key`.
