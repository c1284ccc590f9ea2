# 4903 A burst closed subscribers that read

Subject: clients. Kind: bug. State: current.

A burst slows its publishers down for as long as its subscribers keep reading, up to 30 s, unless that holds up a quicker subscriber.

**Found by** [3470](3470-an-attempt-to-break-hubs-and-a-gateways-refusals.md), and the case of k127. On 64 nodes, 128 publishers sent 150 messages of 1 kB each. That closed 46 to 64 of 64 subscribers, with no fault.

**Causes.**

1. Publishers were paced by the bytes that had yet to be sent, each counted once. A message for 63 nodes then took 63 times as much, all in one turn.
2. A node that this load had stalled for 250 ms was taken for one that is away. Its messages were dropped beyond a small bound, where those of any other node slow the publishers down.
3. A subscriber's node waited 2 s for its subscribers, and only 0.2 s for their next read.

**Fix.** Waiting messages count as often as the last one was copied. A stalled node that the map calls up slows the publishers down for 3 s before anything is dropped. A subscriber's node waits 30 s, and 2 s for the next read, while every subscriber that a message waits for is itself behind. Otherwise the old limits hold. What each of the three gains alone was not measured.

**Options.** To keep 32 MiB for each subscriber, as Redis does, would break the bound on a small node's memory. To wait without a limit would let one slow subscriber set the pace of all publishers for ever.

**Cost.** A slow subscriber on a node with little data can slow that node's publishers for 30 s, and then for a tenth of the time as before. Those publishers' messages to other nodes are slowed too. A load that outruns a subscriber for longer still closes it, as in Redis.

**Tests.** `scripts/bursts.rs`.
