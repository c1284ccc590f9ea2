# 3052 A sentry for each host

Subject: map. State: current.

Above 1,000 nodes, one node of each host sends every heartbeat, and the others send one in five while they have no news.

## The problem

At 4,000 nodes a controller read 44,000 messages a second in calm, each from another connection. With the cheaper reviews of the same change, reading and recording them still took three quarters of a core on a busy machine. The kernel alone took 0.33 of that, 6 µs for each `recv`.
Each heartbeat is also acknowledged by itself, since the next comes long after any delayed acknowledgement is due. So a controller has 90,000 packets a second, which is more than the tunnel of a small virtual machine carries.

**A wrong guess.** The first plan was to keep every heartbeat and only read them better, since a controller that does the same work in calm and in trouble cannot be surprised by trouble. From a hot loop's costs, 5 µs a message seemed in reach. But 4,000 sockets, tasks and records do not fit in a cache, and each is touched once in 100 ms. The profile was flat, with no function over 3.3%.

## Options

|option|packets a second to a controller|why, or why not|
|---|---|---|
|Every node, every 100 ms|40,000|Still what a small cluster does, and what any node with news does.|
|The nodes hand their heartbeats to one process, which sends them together|10,000|Not built. A heartbeat would wait up to 100 ms more, and a long turn of that process would silence its whole host. The controller would still record 40,000.|
|Small datagrams on one socket|40,000|Not built. They would cost far less to read, but need a port, an authentication and a fallback of their own, and the packets stay.|
|Every node rests, and peers report silence|4,000|Not built. An idle host would be missed a second later, or peers would have to ping each other instead.|
|The four nodes take turns|10,000|Not built. They have no common clock, and a node that hangs leaves a gap that looks like its host's hiccup.|
|**A sentry, and rests of 0.5 s**|16,000|Taken.|
|A sentry, and rests of 1 s|13,000|`safe-to-stop` counts only on heartbeats under a second old. The gain is small.|

## The rule

A resting node names its sentry in its heartbeat, and the controller moves the node's time of last hearing along with the sentry's. Nothing else in the controller knows of rests, so every timeout for a whole host is what it was.
The controller never tells a node to rest. It only sends `Wake`, which lasts 2 s, so there is no state to agree on among three controllers.

- **A node rests for all controllers or for none.** After a pause it serves only once a controller names the number of its last heartbeat. So only heartbeats that are sent are numbered.
- **An overdue answer wakes nobody.** On virtual machines those come all the time, and the nodes would never rest. A roll call asks the nodes itself. Its finding wakes them, and so does a stalled link.
- **An accused node's silence is dated back by up to 200 ms.** More would make a well node count as unheard before it could answer.
- **The node's own stops are no news.** The first version woke a node whose `stop_length` was not zero. Timers are never exact, so no node ever rested. The phantoms did not show that, and five of seven scripts passed. The script that counts the heartbeats left out did show it.

On 32 real nodes of eight hosts, made to rest by `STRIPEWELL_REST_AT_ANY_SIZE` in a debug build, the controller got 127 packets a second in place of 320, both idle and under 3,000 requests a second. Three nodes that were frozen alone were called silent after 0.53 to 0.77 s. On starved virtual machines, no node rested.

## What it costs

- A node that hangs alone is missed later: within 0.7 s under load in a pod that is not whole, and within 1.2 s if no peer needs it. Roll calls are unchanged, but under a light load [real nodes](3103-an-attempt-to-break-sentries.md) took up to 0.74 s, so the promise is 0.8 s.
- A controller proves that a resting node was set back to a snapshot only if it ran for 0.5 s after that snapshot, and not 0.1 s. Its peers know of any write that it acknowledged, as before.
- When every node has news, a controller has all 40,000 again. So it must still be able to read them, and to catch up when it cannot.

Clusters of up to 1,000 nodes, and those at cluster version 3, have none of this.

**Tests.** `scripts/sentries.rs`, and three in seven of the simulator's seeds.
