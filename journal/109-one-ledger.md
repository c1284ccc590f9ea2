# 109 One ledger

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

The price is paid by a client that sends a whole pipeline before it reads anything: a small node buffers 8 MiB of it, where it took 64 MiB.

**Planned moves.** A lane's pages are freed at the handover. The peak of a drain fell from 1.80x to 1.66x in the prototype.
