# 110 Writes pay for holes

Subject: memory. State: current.

A write to a lane with too many holes pays for compaction, so that shrinking values cannot outrun it.

## The problem

The [ledger](109-one-ledger.md) bounds all but the lanes. When every value is rewritten at half its size, flat out, writes make holes faster than
compaction's quarter of the time can fill them. At 4+2, holes reached 0.17x and the peak 1.94x.

## The decision

A write to a lane that is too sparse pays for compaction, as an allocation pays for marking in Go's collector. The pacer cannot refuse those steps, and a lane
that owes more than 64 KiB takes no write. The debt is forgiven as soon as the lane is under its threshold, so a write pays only what it takes to hold the line.

The threshold is a 26th of the lane, plus a part of the node's surplus. Steady rewrites leave 2% to 3.5% free, so they never pay, and a node with credit to spare
seldom does.

| a write pays | values of 1 to 3 KB are halved: holes over records |
|---|---|
| one step for each 4 KiB of its delta, in the prototype | not tried. A step may move a block of 1 MiB, so a large write would buy 256 of those. |
| twice its delta, in compaction's deltas | over 0.087, and rising |
| **up to six times** | 0.041 |

Halving every value of 2 GB at 4+2 then peaks at 1.68x, and goes at 230,000 writes a second rather than 371,000.
