# 523 A node that was back was called unheard

Subject: operating. Kind: bug. State: current.

`status` says that the map has yet to follow.

**How it showed.** In a sweep of forks alone, `status` said for seconds that the controller did not hear a node, and to start it again. The node ran, and was heard. Without a state directory, a restart would have cost its lanes.

**Cause.** The sentence named every holder that was neither living nor away, and *living* also needs the map to call it up. The controller could not change the map, since a node that had died had claimed a later one. A store that takes no change does the same.

**Fix.** Such nodes are counted in a sentence of their own, and only the others are named.
Seed 9402398 showed the same for a node that the map called dead, because a firewall had rejected. `status` then even listed slots as lost. Such a node no longer counts as away either.

**Tests.** `nodes_that_are_back_before_the_map_can_say_so_are_not_called_unheard`, `nodes_that_are_back_from_a_seeming_death_are_not_called_away`.
