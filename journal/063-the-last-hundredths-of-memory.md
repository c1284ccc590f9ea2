# 063 The last hundredths of memory

Subject: memory. State: replaced in part by 109.

Fixed costs took a small cluster over 1.7x; a node's logs can share their spare room.

> **Replaced in part by [109](109-one-ledger.md):** the savings are back, the peaks of 2x are explained, and a ledger sets the shared room.

## The problem

The promise is never over 1.7x. Its hardest case is 4+2 with only 2 GB on eight nodes, where parity alone makes 1.5x and a
megabyte in every node adds 0.004x. `bcef162` peaked there at 1.66x under steady rewrites and 1.67x flat out. With state
directories, compression and collections built, `cargo xtask measure memory` gave **1.73x and 1.75x**. Each feature had been
priced alone, and some with more data, where a fixed cost hides.

## Where it went

| cause | a node | what was done |
|---|---|---|
| The program had grown, and pages that only starting up touches stayed mapped. | 13 MB resident | They are unmapped once the first map arrives, which leaves 8.5 MB. |
| Each small lane claimed 64 KiB beyond its end, and a node has about a hundred. | | 32 KiB. |
| Each lane's log kept up to 128 KiB of spare room until the next tick. | 14 MB flat out, against 3.5 MB before | See below. |

The first is accounting, not a saving: those pages are the page cache's, shared by every process, and the measure counts them
once in each. The first two together took a loaded cluster with state directories from 1.645x to 1.615x, and its steady
rewrites from 1.706x to 1.670x.

The guess that this would be enough was wrong. Rewrites flat out still reached 1.74x, and only then did the logs come under suspicion.

## The logs' spare room

| option | `status`, flat out | CPU a request |
|---|---|---|
| 128 KiB for every log | about 1.74x | as before |
| 16 KiB for every log | 1.69x | 0.95 µs more in the kernel, which faults the room in again |
| **16 KiB for every log, and 1 MiB more that a node's logs share** | 1.69x to 1.70x | 9.5 µs, against 9.2 |

The shared megabyte goes to the logs that ask first after a tick, which are the busiest. A node with few, large lanes keeps all the
room that it kept before. These are single runs on a busy machine.

## What is left

**These savings are not in the tree.** They are `9dc86afb` and its successor, and were taken out together with a change to replays, when a
fault test failed with all three in ([084](084-a-restart-with-no-takeover.md)). That change is the likely cause, but they were not tried apart.

Measured from outside, rewrites flat out at 4+2 with 2 GB peak at 1.71x, which is still over the promise. Steady rewrites reached 1.96x to 2.11x
while builds and tests crowded the machine, on an earlier build too. Lanes that move away from starved nodes are a guess at the cause, and it is untested.
