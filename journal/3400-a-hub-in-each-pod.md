# 3400 A hub in each pod

Subject: clients. State: current.

In a cluster of over 128 nodes, links that carry messages to another pod begin on a detour through one node of that pod. A message for every node then costs its publisher a third as much, and the cluster has a fifth of the sockets.

## The problem

A message cost its publisher's node 24 µs for each subscribing node, mostly in the kernel: 70 ms at 3,000 masters. Every home also had a socket to every member.
On [240 servers](2850-where-the-time-goes.md), the handshakes of that mesh were what set the storm of detours off. [1072](1072-opening-the-mesh-slowly.md) had only slowed them down.

## The options

|option|verdict|
|---|---|
|Send one copy to a node of each pod, which passes it on.|The least work and the fewest bytes. But a message would be in the care of a third node, and a publisher's messages would reach a subscriber by two ways. Order, gaps, witnesses and barriers all rest on one stream between two nodes, and those took some thirty bugs to get right. Not built.|
|Spread the writes over several turns.|It would shorten the stall, and save nothing. Not built.|
|**Keep each stream, and carry it through a hub.**|Built. [Detours](2351-a-detour-through-a-third-node.md) already do that, with resends from end to end. The broker has not changed by a line.|

Each node chooses its own hub in each pod, by a hash, so the work is spread. The hub gets one try: a link that stalls, or is cut again within 10 s, dials its peer. So the worst that hubs can do is the mesh of before.

## Measured

264 real nodes ran in eleven pods, on a very busy machine, with a subscriber at each of 198 masters. The builds had no LTO. Each cell is one run of 200 messages of 100 bytes, or a range of three.

|build|publisher's CPU for the first message|for later ones|its wait|sockets once every home has taken a census|cores that this adds while idle|
|---|---|---|---|---|---|
|before|24 ms|6.7 ms|10.3 ms|68,100|0.58|
|with hubs|6.7 ms|2.0 ms|5.8 ms|12,500|0.54|
|and idle links rest|7.7 to 12 ms|2.4 to 2.5 ms|6.1 to 6.6 ms|12,500 to 13,400|0.33|

Half of the publisher's time is still the kernel's, for its own pod and its hubs. The rest is about 6 µs for each node, spread thinly over lookups in five tables. By arithmetic, a message to 3,000 masters then takes 15 to 20 ms in place of 70. **That has not been measured.**
The whole cluster's CPU for a message was 49 ms against 53, in a run of five pods. A hub still sends one packet to each node.

## What else had to change

- Each turn looked at every detour, and each relayed message added up every link's backlog. A turn now looks only at the detours with news, and the sum is kept for a microsecond a link.
- A tick walks the links a dozen times. Far links with nothing to do now rest in a second table until they are next changed.

## Wrong guesses

- **That an idle link has an empty buffer.** It keeps its last acknowledgements, since nothing acknowledges those. So at first no link rested, and only the measurement showed it.
- **That 480 nodes would fit on five cores.** The old build took 3.8 of them and stalled. The build with hubs, before links could rest, never recovered in six minutes, and its profile was all walks of links. Whether hubs made that worse is not known.

## What it costs

A message to another pod takes two hops, and so does its lookup. A slow hub delays the messages that it carries until it is put on probation, which ends its detours. A payload still leaves the publisher once for each node.

**Tests.** `a_message_for_every_node_takes_a_few_sockets_to_other_pods` and `a_hub_that_ends_or_pauses_costs_the_other_subscribers_no_message`. Random seeds with two pods and small bounds use hubs too.
