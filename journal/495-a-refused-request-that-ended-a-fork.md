# 495 A refused request that ended a fork

Subject: map. Kind: bug. State: current.

The list names what the merge would drop, and only a request for all of it ends the wait.

**How it showed.** While [a fork](207-a-fork-cost-places.md) was undecided, `accept-loss` was refused, to be listed again. But the wait was over, and lanes that were on no list were beyond recall, even if the absent nodes came back.

**Cause.** Any request that named the absent nodes had the sides merged, which drops the pages on which they differ. Only then was its list checked.
And a process at the same address counted as proof that a node had stopped, even after a reboot.

**Fix.** The list of the loss has every data lane of an undecided stripe on which the sides differ, or that no node is known to have. Only a request that names them all, with the owners that they have now, ends the wait.
From then on it is never refused: it goes on to give the lanes up, or is answered as uncertain. Only the same socket is proof, as for any other loss.

**Cost.** The list may name a lane that the merge then rebuilds.

**Tests.** `a_request_ends_the_wait_of_a_fork_only_with_all_its_lanes_listed_and_is_then_not_refused`, `only_a_successor_on_its_own_socket_proves_that_a_node_which_a_fork_waits_for_has_ended`.
