# 261 A serving node that was called away

Subject: operating. Kind: bug. State: current.

A mark of silence counts only while the detector agrees.

**How it showed.** In seed 93731 a node was marked silent, and the store then took no change. The node served again, though the controller still could not hear it. `status` called its keys refused, and mentioned `accept-loss`.

**Cause.** For a node that it did not hear, the status trusted the mark in the map.

**Fix.** The mark counts only while the failure detector still finds the node absent, which takes reports from its peers. Otherwise its slots are doubtful.

**Cost.** A controller that has just started says `unknown` of such a node for half a second.

**Test.** `nodes_that_are_back_unheard_while_the_store_is_down_are_not_called_away`.
