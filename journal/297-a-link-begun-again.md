# 297 A link that was begun again, taken for proof of a snapshot

Subject: failures. Kind: bug. State: current.

A peer that the map has dropped gets no second link.

**How it showed.** In the simulator, a healthy node gave up its lanes as if its memory had been set back.

**Cause.** Its map had dropped a peer that was on another timeline, and that called again with the offsets of the old link. Its first frames had never been acknowledged, so the new link took them, and a later one acknowledged more than the new link had sent.

**Fix.** A node remembers the peers whose links it has dropped, and their frames prove nothing. Since [589](589-a-node-that-a-merge-lists-again.md) it takes none from them.

**Cost.** Eight bytes for each such peer.

**Test.** `a_parity_that_a_lost_timeline_wrote_past_is_not_taken_for_whole`, which met it.
