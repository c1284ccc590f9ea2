# 1072 Opening the mesh slowly

Subject: clients. State: current.

A census still links a home to every member, but those links open eight at a time, and cost less while idle.

## The problem

With only two channels a loader, a dozen of 960 nodes each made some 900 handshakes at once: the homes, and the nodes with a subscriber to a pattern. That is 2 MB, which filled their hosts' links of 8 Mbit/s.
At 4 Mbit/s the handshakes timed out and began again, and 15% of those hosts' packets were resent for half a minute.

## Options

[970](970-drills-and-960-nodes-on-one-machine.md#the-mesh-options) has three ways to avoid the links. None was built. Stock clients subscribe at any node, so with 5,000 game servers every node has subscribers, and the links are needed.

**At most eight dials to other pods are under way for messages.** A dial stops counting after 0.1 s, so silent hosts hold up no others. Links that lanes need never wait.
A member that has yet to answer is on every list, as before, so the cost is a delay for the first messages.

|960 nodes in calm, once each|busiest link|read p99|
|---|---|---|
|all at once|7.8 Mbit/s|591 ms|
|eight at a time, and [fewer pings and roll calls](1070-what-a-quiet-node-costs.md)|1.9 to 4.9 Mbit/s, in five runs|7 to 136 ms|

An idle link no longer costs a system call in each tick, and a node with many links adds up their buffers less often.

## What is left

Large clusters now use [hubs](3400-a-hub-in-each-pod.md). [On 240 machines](1075-240-machines-again.md), 200 channels and 200 subscribers to patterns missed no message. Hundreds of channels have not been tried again on one machine. Each tick still visits every link several times. A lookup that times out sends its message to every member, so a surge links the publishers' nodes to all others too.

**Test.** `links_for_messages_to_other_pods_are_opened_a_few_at_a_time_even_if_none_answers`.
