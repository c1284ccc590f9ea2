# 4126 Receipts took a small node past its ratio

Subject: memory. Kind: bug. State: current.

Every node could keep 12 MiB of receipts, and the least size from which 1.7x is assured had no room for that.

**Found** by stress8-6: 1.71x with tickets, and 1.61x without, at 186 MB a node and 6+2.

**Fix.** A frugal node, which keeps the promise only by sparing, has half the least room for long replies. To raise the assured sizes would have weakened the promise, and to halve the room everywhere would cost small nodes replies for no gain.

That passed only by chance, and later took 1.712x. A node that is over the promise even if it spares is not frugal, and the receipts themselves could take it there. They no longer count towards that edge.

**Cost.** Such a node gives `DONE` sooner: its long replies have 4 MiB, or 1% of its data.

**Tests.** `a_frugal_node_keeps_fewer_long_replies` and `receipts_that_take_a_node_past_the_promise_leave_it_frugal`.
