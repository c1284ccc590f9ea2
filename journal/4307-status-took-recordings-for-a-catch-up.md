# 4307 The status took recordings for a catch-up

Subject: operating. Kind: bug. State: current.

Only a living node with the lowest layer of a place counts as catching up.

**Found by** zones8-5. After any restart in an outage, `status` said that the living nodes were catching up, and no longer told of the lost zone or of refused writes.

**Cause.** It counted all that a node had kept, with the recordings and heirs' layers that are only there for others.

**Fix.** Those are left out, and so are the nodes that the map does not call up.

**Test.** `the_status_tells_of_the_outage_while_other_nodes_keep_an_ended_recording`.
