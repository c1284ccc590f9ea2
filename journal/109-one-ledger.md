# 109 One ledger

Subject: memory. State: current.

Every queue and log gets its limit from one account of the node's memory.

## The problem

At 4+2 with 2 GB on eight nodes, `75b45f2` peaked at 1.76x under rewrites, 1.84x in a rebuild, 1.95x while growing and 2.15x on crowded cores.
[063](063-the-last-hundredths-of-memory.md) had guessed at lanes that leave starved nodes. That was only a part of it.

The lanes were not at fault. Memory fits (1 + m/k) × (1.021 + holes) × raw + F × nodes to about 0.01x, with F at 15 MB when loaded,
35 to 40 MB flat out and 90 MB in overload. Crowded cores turn an open loop into an overload, and then every queue fills to its own limit. A lane might have 512 KiB
unsaved, so a node might have 40 MiB, and each such byte lies in three logs and two links. At one peak, 38 MB unsaved came with 219 MB of logs,
248 MB of links' buffers and 114 MB of clients' input. Replay logs added 32 MiB a node for a minute after a death, and a moved lane stayed for a second.
Every queue had a bound, and nothing bounded their sum.

| crowded, one run each, in a prototype | peak |
|---|---|
| `75b45f2`, with no state directories | 1.94x |
| the savings of 063 alone, with one node on probation | 2.14x |
| those, and a limit on clients' input | 1.81x |
| those, and a limit on unsaved deltas | 1.74x |
| those, and both, from one ledger | 1.70x |

## The decision

Each node has one account. A parity is charged to the owners of its data lanes, so the accounts add up to the cluster's memory without any message.
[The design](../docs/design.md#the-ledger) has the shares. The prototype differed in five ways.

| the prototype | why not | now |
|---|---|---|
| It spent all of a node's credit. | The sum of the nodes' bounds is then over 1.7x as soon as one node has none, as a new one has. | A quarter, which also holds 6+2 near 1.5x. Each node reports its own bound, and `status` adds them. |
| It read the process's resident size, and subtracted the lanes. | That is wrong while a lane is being rebuilt, and the simulator cannot see it. | A fixed cost, and a budget that is a pure function. Torture checks the fixed cost from outside. |
| Under 96 MB a node, the old limits applied. | The bound was false there, and torture never reached the ledger. | One rule for every size, with a floor. |
| It divided the limit on unsaved deltas among the lanes. | That held compaction back: a mass expiry took 18 s to give back, against 10 s. | One total, which stops only clients' writes, and only in lanes that have one on its way. |
| The backup's log and unread replies lay outside. | They are the largest queues. | See below. |

Bounding the links' unacknowledged bytes looked like enough, and needs no new count. But a parity acknowledges a frame before it applies it, so deltas can pile up behind that limit.

**The backup.** Simply cutting its log breaks it: under heavy writes every chain overflows before its checkpoint ends. So writes now wait while the log is full and
the store is working, which is to say that its last segment is under 0.5 s old. A slower store is not waited for, as before. This gives up "no write waits for the backup",
but only for writes that outrun it, and the other choice was to give up one of two promises.

**Clients.** A connection that is short of memory is read in pieces of its share, where it was read 64 KiB at a time. A request and its reply are whole things, though, and no
floor of tens of megabytes holds 80 replies of 1 MiB. Closing their clients at once would punish those who read them promptly, and refusing to run any request would let a
deaf client stop the others. So a large one may pass the bound while it travels, and a client that stalls in one for 3 s is closed. That is an exception which we had hoped not to need.

The price is paid by a client that sends a whole pipeline before it reads anything: a small node buffers about 8 MiB of it, where it took 64 MiB.

**The floor** was first 24 MiB of allowance. These are single runs at 4+2 with 2 GB, side by side.

| | a backup, with rewrites flat out | crowded |
|---|---|---|
| 24 MiB | 1.713x | 1.713x |
| 16 MiB | 1.704x | 1.697x |
| **16 MiB, and no buffers kept for the backup without a surplus** | 1.689x | 1.694x |

Small lanes also claim 16 KiB ahead rather than 32, which took about 0.01x off a cluster at rest.

**Planned moves.** A lane's pages are freed at the handover. The peak of a drain fell from 1.80x to 1.66x in the prototype.

## Results

`cargo xtask measure peaks` puts one cluster through 18 events. [Each is listed](results/peaks.md). These are single runs on a machine whose load average was 40 to 160.

| | goal | highest peak | after all the events |
|---|---|---|---|
| 4+2, 8 nodes, 2 GB | 1.70x | **1.708x, missed** | 1.63x |
| 6+2, 10 nodes, 12 GB | 1.50x, and 1.41x settled | 1.463x | 1.40x |
| 10+2, 14 nodes, 4 GB | | 1.39x | 1.31x |

At 4+2 the three overloads miss, by 2 MB a node: 1.706x to 1.708x. Two earlier builds gave 1.710x and 1.713x. All else stays under 1.69x. With the paused node's own memory, a pause peaks at 1.86x.
When half the keys expire at once, memory is back under 1.7x in 9 s, and in up to 18 s when the machine is at its busiest. At 6+2 the cluster settled at 1.45x while its values were halved, since its surplus then pays for holes.

After churn, with the program counted in every process, 2 GB take 1.65x at 4+2 and 1.48x at 6+2. The goals of 1.60x and 1.45x are **missed**. The program's own pages are about 0.04x of each.

**The price.** One build ran with and without the limits, alternately three times, with state directories and 16 cores for the servers. These are medians, in thousands of requests a second.

| without, then with | 6+2, 6 GB | 6+2, 0.1 GB | 4+2, 2 GB |
|---|---|---|---|
| loading | 443, 474 | 402, 349 | 376, 375 |
| writes, 16 deep | 509, 460 | 649, 612 | 362, 311 |
| Kestrel's mix, 16 deep | 1,242, 1,113 | 1,576, 1,467 | 1,053, 844 |
| the mix, unpipelined | 419, 388 | 463, 411 | 316, 296 |
| values of 64 to 256 KB | | 16, 9 | |
| halving every value | | | 371, 230 |

The goal was no price at 6+2, and it is **missed** by a tenth. We suspect the logs' spare room, which [063](063-the-last-hundredths-of-memory.md) priced at about that, and short reads of large requests.
Since then a surplus pays for that room first, and a large request's reads grow with it. Neither change has been timed.

## What went wrong

- Torture with 2 GB first found nodes at up to 111% of their bounds, while lanes were moving to them. We blamed lanes that awaited a handover, which the report did leave out and now counts, and then room that fills reserve. The fault was the check's: series come in any order, so it took each scrape for a new report, and compared memory with lanes that were a second old.
- With that mended, the next such run (`--cold-data 2000 --rate 30000 --state-dirs --seed 11`) still found a parity node at 303.1 MiB, against 299.8, once in 71 faults. **That is not explained.**
  Each node is held to its own bound there, which is stricter than the promise: a parity's logs are paid for by the owners.
- Under overwrites of 1 MB, parity nodes of 96 MiB peaked at 99,000 to 107,000 KiB, and only on a quiet machine. Holding writers back by their unsaved bytes still left three runs in ten over, and a reserve of 6 MiB an owner two in thirteen.
  The cause was a log's right to keep 2 MiB after large deltas, which nothing paid for, on a node with many parity logs. That room is now borrowed like any other, and five runs peaked at 67,600 to 70,500 KiB. What this costs a restore has not been timed.
- The first test of stalled clients passed or failed by how much of a 1 MiB reply the socket took.

## What is left

Of 1,100 bytes a key, lengths and expiries take 10, the index 9, checksums 4, and holes 25 to 35 under rewrites. New formats would win under 0.01x.
Width is the lever. By the fit above, Kestrel's nodes of 6.25 GB would take 1.59x at 4+2, 1.41x at 6+2 and 1.27x at 10+2, and a cluster at rest 1.25x at 10+2.
