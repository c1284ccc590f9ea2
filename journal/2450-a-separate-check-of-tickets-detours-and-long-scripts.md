# 2450 A separate check of tickets, detours and long scripts

Subject: testing. State: current.

A recorded check by someone who wrote none of the code (a model) found no lost, stale or doubled write, and three lesser bugs that are now mended.

**Method.** The check's own clients loaded clusters of 9 to 13 hosts, each host in a network namespace, while up to five faults overlapped. The record was then judged against [the promises](../docs/promises.md). That program shares no code with Stripewell or with `tools/promises`, and is not in the repository.
It had four cores of a busy machine, and followed eight builds while the mechanisms were being written. The figures are for 44 episodes, with 711 faults and 8.7 million operations.

|promise|how it was tried|verdict|
|---|---|---|
|1, 2, and what an answer means|Registers, logs, locks, expiring sessions, and twins of Valkey. 3.1 million writes were acknowledged.|Held.|
|10, [tickets](2200-where-receipts-are-kept.md)|516,000 calls were repeated until answered, 8,100 of them after a doubt. 87,000 were answered twice, 24,600 were replayed later, and 8,400 came from behind a fence.|Held, but for one needless `UNCERTAIN`.|
|A write through a gateway runs once|254,000 increments. In 7 episodes at most m hosts failed at once.|None was doubled. In those 7, only scripts that publish got `UNCERTAIN`, as the guide says.|
|[Long scripts](2400-a-long-script-runs-on-a-fork.md)|Each rewrote 1,500 fields and 40 undeclared keys, and checked the work of the one before.|All or nothing. One contained panic.|
|[Broken links](2351-a-detour-through-a-third-node.md)|32 cuts of one to six links, or between two zones.|In 30, at least 99% of plain reads and writes succeeded from 2 s on. The other two had 98.96% and 97.6%, while a second cluster shared the cores.|
|9, subscribers|19,000 subscriptions were owed 1.7 million messages and events.|Broken by scripts through a gateway, and otherwise held.|
|The upgrade from 0.3.0|Four rolls with a death in the middle, one of them there and back again, and then version 4 and more faults.|Held.|
|A restore is not repeated|22 random walks of an operator through losses, cancels, reshapes and emptied stores, some at version 3 or with the old command.|21 lost no later write. In the other, a read timed out beside two other clusters before the verdict. A second try passed, so the cause is unknown.|

The judge caught all 18,740 faults that were planted in copies of the records. It also caught clients that took a new ticket for each try, and 174 of 174 messages that were removed from what subscribers had got.

**The three bugs.**

- **A script's message passed a gap.** One connection of a gateway ran scripts that publish, at two owners, of which one could not reach a subscriber's node. The subscriber missed 36 messages, and got later ones for 3.4 s. [2125](2125-nothing-is-delivered-past-a-gap.md) had closed that for direct publishers, and a test even asserted that the later message comes first.
- **A write ran with no receipt** on a nearly full tmpfs, by our reading, so a ticket that was 0.1 s old was called forgotten. Such a write now gets `OOM`, unless it frees memory.
- **A long script panicked in a lane that a reshape had closed.** Reads of closed lanes and long scripts were written at the same time, and each passed its own tests. The panic was contained, and had just been mended when the check met it.

**The check's own mistakes.**

- It first ran three clusters on its four cores. Two episodes of stock clients then failed on timeouts, one with an outage of 10.7 s, while the check itself stalled for at most 0.33 s. So its own stall does not show that the nodes had their cores. Alone, and on a later build, neither seed failed on a timeout.
- It required an order among the events of different keys, which nothing promises. They do cross, by up to about 0.4 s.
- It repeated a `BLPOP` with a timeout that was longer than its own, and waited for an answer in vain. Each try begins the wait anew.
- Its model of expiry gave one false alarm, in the very millisecond of a deadline.

**`tools/promises` still fails `game-mix` with seed 1003,** under P57. go-redis gave 12 errors from 3.3 to 3.6 s after a host that had lost power was started again. All were for keys of that host, so we take them for the pool's dead connections, which show only once the host has slots again. The check allows 3 s, and that was not changed.
Nine other episodes passed, among them stock clients through deaths, through hiccups and at a gateway.

**Changed tests** had a second reader too. Most that went belonged to a deleted guard or to an old release. Five had become weaker though their mechanism remained: a cancel of the command's own trial, a publisher's move beside a dead member, a fence by a write that changes nothing, hostile scripts at the real limit on time, and refused writes in the simulator's partial cuts.

**Not judged:** latency, the bounds on memory, TLS, S3, live moves, wrong clocks under tickets, the client packages, and more than m failures.
