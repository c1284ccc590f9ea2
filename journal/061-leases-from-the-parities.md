# 061 Leases from the parities, and a hole that they uncovered

Subject: protocol. State: current.

An owner asks its parities for leases first, and the others only when it must.

**Problem.** A busy node renewed its grants from every node that it shared a stripe with, fifty times a second. In a pod of 24 that is
2,300 small packets a second each way, more than it writes to pipelining clients. Limiting deltas to eight peers had left those in place.

A lease needs m other places, and a lane's m parities are sent its deltas anyway. So only they are asked, and the rest only once the
lease has under 20 ms left. A dead parity still stalls no read: its grant was due 20 ms earlier, and the others have that long to answer.

At 24 nodes and 6+2, 16 deep, two clusters side by side on a crowded machine, one run:

| | µs a request, user | kernel |
|---|---|---|
| before | 8.43 | 5.09 |
| after | 6.83 | 3.21 |

The second row also has the last two changes of [060](060-a-delta-written-once.md), a clock that is read once in eight quick requests,
and prefetches of a lane's header, its directory and its free map. They were not measured apart. At 8 nodes, where every peer is some
lane's parity, the same pair of builds differed by a sixth.

## The hole

Whom a node asks cannot affect safety, yet the adversary of `lease` now gave a stale read at seed 610. The hole was as old as
[045](045-leases-from-the-stripe.md), and the new order of messages had only brought it within 2,000 seeds.

1. A lane is being moved. Its owner recognizes the copy, in an epoch that it has not yet seen k holders enter.
2. The map switches to the copy, which counts itself as one of its k revocations.
3. The store is restored, and on that fork the move is dropped. The old owner follows the fork.
4. Its last confirmed epoch has no move, and nor has its present one. So its own place counts towards its lease, while the copy has
   counted the same place.

An owner now recognizes a holder only in a confirmed epoch, which then keeps that holder among its voters.
