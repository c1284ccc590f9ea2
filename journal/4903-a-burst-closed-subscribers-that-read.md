# 4903 A burst closed subscribers that read

Subject: clients. Kind: bug. State: open.

A burst now waits for a node that it has stalled. To wait longer for a slow subscriber was tried and undone, so that one is still closed after 2 s.

**Found by** [3470](3470-an-attempt-to-break-hubs-and-a-gateways-refusals.md), and the case of k127. On 64 nodes, 128 publishers sent 150 messages of 1 kB each. That closed 46 to 64 of 64 subscribers, with no fault.

**Causes.**

1. Publishers were paced by the bytes that had yet to be sent, each counted once. A message for 63 nodes then took 63 times as much, all in one turn.
2. A node that this load had stalled for 250 ms was taken for one that is away. Its messages were dropped beyond a small bound, where those of any other node slow the publishers down.
3. A subscriber's node waits 2 s for its subscribers, and only 0.2 s for their next read.

**Fix.** Waiting messages count as often as the last one was copied. A stalled node that the map calls up slows the publishers down for 3 s before anything is dropped. What each gains alone was not measured.

**What failed.** For the third cause, a node waited 30 s while every subscriber that a message waited for was itself behind. A separate check (messages10-1) showed that one reader of 1 MB/s then held its node up for 35 s. Publishers on other channels got `UNCERTAIN`, and a gateway's plain requests waited 3 s behind them on its links. The long wait also left a debt that cut the next burst's 2 s short (messages10-2). That was worse than the bug.

**Left.** A node's messages wait in one queue, and are acknowledged in order, so it cannot slow down only the publishers of one subscriber. To keep 32 MiB for each subscriber, as Redis does, would break the bound on a small node's memory. A fix needs one of those two to change.

**Cost.** If a node's stalled links are full, each of its messages for a stalled node may wait 1.5 s, during the first 3 s of that stall.

**Tests.** `scripts/bursts.rs`.
