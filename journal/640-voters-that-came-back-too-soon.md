# 640 Voters that came back too soon

Subject: map. Kind: bug. State: current.

To undo a change of the voters is a change too.

**How it showed.** At 2+2 on eight nodes, four [settled](522-a-forgotten-move-and-a-narrow-code.md) that three spares had left. Three of the five voters that remained then replaced two holders.
The store was set back, and the fourth node took its map to the other side, where the spares were back. Five of eight settled a change there, and **both sides saved writes**.

**Cause.** A change of the voters was simply struck out if it was undone before it was settled. But a lost timeline may have settled it, and a majority of its voters need share no node with one of the old.
Two nodes that returned with lanes which had long been rebuilt did the same. Any kept lane gave a node its vote at once, so the lesser side could grow.

**Fix.** To undo such a change is a change: an address that comes back has joined, and one that goes again has left. A kept lane gives a vote only if the map still counts on it.
A merge lists every address on which it differs from either side, unless that side is outvoted.

Of 2,400 random forks with one or two nodes that cross, four lost writes before this and [641](641-a-side-that-concedes.md).

**Cost.** Only with k under m+2. A spare that is back counts for no change until its return is settled. So if most nodes fail at once, more of them must be restarted or drained.

**Tests.** `nodes_whose_leaving_may_have_been_settled_do_not_vote_as_soon_as_they_are_back`, `nodes_that_return_with_needless_lanes_do_not_make_the_lesser_side_the_greater`.
The rules for a merge, and for a node that joins and goes again, follow by the same reasoning, and no test needs them.
