# 4901 The storm of subscribers

Subject: clients. Kind: bug. State: current.

A stalled node no longer closes subscribers that have missed nothing, and no closing or stall starts a round of questions that finds the next stall.

**Found by** full-2. On 240 servers, nodes logged 552,000 closings of 192 subscribers to patterns, and links between pods took a quarter of all packets.

**Cause.** There were three loops.

1. A pattern needed all 720 homes within 1.5 s. The client was closed, went to the next server, and needed them all again.
2. While a dead home was in the map, each subscription also asked all 959 members. One that was stalled for 250 ms closed the subscriber when it was heard again.
3. [A link that was silent for 3 s](4512-a-zone-died-with-its-messages.md) counted as a host's end, and made each node with subscribers ask all members. That found the next silent link. A dark host kept the round from ending, so any three such hosts closed all subscribers, even if they had long been back. This loop was found by reading.

The log also had a line for each doubt about a connection that was closed already. By arithmetic, the real closings were about 110 a second.

**Fix.** [4900](4900-a-subscription-does-not-wait-for-every-node.md) ends the first two. For the third, a silent host counts only while it is silent, since one that comes back has forgotten nothing. Silence starts a round only if the map does not show it. While a controller is heard, a node's own link must be silent for 10 s, and not 3. The round after a real end waits half a second for the host's other nodes. With 36 subscribers among 144 simulated nodes, four ends had taken 74,000 packets, and now take under 30,000.

**Measured** on 72 real nodes with 16 of the drill's loaders for 22 s. Some node was always paused for 2.9 s, and the controller gave no verdict. Each row is one run.

|build|closings|messages heard|
|---|---|---|
|before|112|2,828 of 6,461|
|after|0|6,337 of 6,337|

**Cost.** If three hosts end while a controller is heard but cannot change the map, subscribers are closed after 10 s in place of 3.

**Tests.** `subscribers_to_patterns_stay_open_though_some_node_is_always_stalled` and the others in `scripts/patterns.rs`.
