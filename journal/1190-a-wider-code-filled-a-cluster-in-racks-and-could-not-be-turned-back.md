# 1190 A wider code filled a cluster in racks and could not be turned back

Subject: map. Kind: bug. State: current.

With few racks, `set code` to a wider code stalled at 60% with the cluster full, and so did the way back.

**Found by.** A tester of the core (a model), as racks-1. Release 0.2.0 finishes the same change.

**How it showed.** Twelve hosts in four racks were 90% full at 4+2. At 6+2 they need less parity, so the change was accepted. Clients then got `OOM`. A full cluster in racks could not begin any reshape.

**Causes.** There were two.

- At 6+2 in four racks, a lost lane can go only to its own rack, so nodes keep far more room for rebuilds. On sixteen hosts in four racks, the change takes the fullest node from 63% to 84%. On the tester's twelve, it goes from 60% to 58%, so this was not what stopped that run, though it was the first guess. The check before a reshape weighed only the parity.
- Targets were held to the limits on writes. Without racks, a target raises its node's limit by its share. The racks' reserve undid that, and also counted targets as lanes to inherit.

**Fix.** The command forms the same nodes anew, on paper, at the old code and at the new one, and compares what a slot could take by the nodes' own rules. That covers unequal hosts too, which [1402](1402-limits-follow-the-stripes-codes.md) had left. It is done in the command because the controllers do not know the nodes' rules.

Targets now count against no limit on writes, but only against their node's room, unless the change adds parity and turns nothing back. Such a change must still stop at the limits, or data that grows meanwhile would leave the nodes with no room for rebuilds.

The tester's change now ends at 92%.

**What is left.** The estimate can be a tenth out, since a cluster that is formed anew is more even than one that has been reshaped. So the tester's way back from 92% is refused, though it would have fitted. If data grows during a change to a wider code that holds less, the change still ends, and nodes can then be over their limits.

**Test.** `a_full_cluster_in_racks_refuses_a_code_that_holds_less_and_can_still_change_its_stripes`.
