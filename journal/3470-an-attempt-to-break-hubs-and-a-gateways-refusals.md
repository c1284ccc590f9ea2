# 3470 An attempt to break hubs and a gateway's refusals

Subject: failures. State: open.

Hubs and a gateway's refusals were tried from outside on real processes: no answer was wrong, but a burst can close subscribers with no fault, links never return to their hubs, and transactions still queue in a gateway.

The build was b257bf8d. The machine was very busy, so no time here is a benchmark. Each case ran once, unless a count is given.

## Hubs

### The method

126 to 140 hosts of one node ran on loopback, in five or six pods, with 1 GiB each. There was a subscriber for each node, to channels, a pattern, a shard channel or the events of keys. Publishers used `PUBLISH`, `SPUBLISH`, scripts and `SET`.
Each message bore its connection's number and its own. An open subscriber had to have every message that was sent after its subscription and answered. No subscriber could have one twice, out of order, damaged, refused, or after a gap.
To test the checker, it was made to discard a few messages, and it reported them. [Hubs](3400-a-hub-in-each-pod.md) were found by the publishers' sockets.

### What held

No message was wrong in any run. No node panicked, and after each case the idle cluster took about a core or less, against 0.6 to 0.8 when new.

|case|subscribers closed|
|---|---|
|140 publishers on 300 channels; 40 of all kinds|none|
|messages of 1 MB and of 3 MB; three pipelines of 2,000 messages of 1 kB|none|
|a hub is killed|its own, and those to events, as promised|
|hubs are paused for 2 s and for 7 s|only those to events, in the long pause|
|a hub is drained and stopped|one, as it stopped|
|one hub is killed and one paused, while links rest|two|
|a hub is paused and then killed, under messages of 300 kB|two|
|one hub is killed and one paused, with no controller|one|
|pods are cut apart for 2 s, and for 7 s|none|
|ten random kills, pauses and cuts in 35 s|seven, and 182 to events|
|126 members become 130, and then 126|four, as four nodes stopped|

### What was found

**A burst closes subscribers that read as fast as they can, with no fault.** 128 publishers each sent one pipeline of 100 messages of 1 kB, which makes 13 MB for each subscriber. Half of that closed none.

|CPU|hubs|runs|closures|the reason in the logs|longest wait|
|---|---|---|---|---|---|
|32 cores, load of 30 to 55|no, at 128 nodes|4|27 to 64|to stay within memory|1.0 to 2.6 s|
|32 cores, load under 40|yes, at 129 or 140|3|27 to 37|to stay within memory|1.6 to 2.1 s|
|32 cores, load of 50 to 85|yes, at 140|2|99 and 121|that, and more often a gap|2.3 and 4.2 s|
|ten shared cores|no, at 128|2|113 and 123|a gap|1.4 and 1.9 s|
|ten shared cores|yes, at 129|2|123 and 131|a gap|2.7 and 3.0 s|

One run of the third row had 140 publishers. A subscriber that came back could be closed again.
The first guess was that hubs caused the gaps, since the first run without them had none. The runs on ten cores, taken in turn, refuted it. By the code, a peer that is only slow counts as stalled, and its feed then drops messages in place of slowing the publishers. That was not confirmed.
Hubs did make the shortage worse. On ten cores, 182 and 282 new subscriptions were closed unanswered, against none and one. One run had 97 `UNCERTAIN`.

**A link that has left its hub stays away.** A new cluster had about 4,500 ends of sockets, and 6,000 to 7,000 once all nodes had published. There were 10,000 after a drain and two cuts, 11,500 after bursts and the random faults, and 20,000 to 21,300 after one burst on ten cores. That is the whole mesh, which has 20,000 at 128 nodes.
The count had not fallen 10 s after the cuts or the random faults. So a cluster that lives long may lose what hubs gain, and a shortage of CPU opens the mesh at the worst time.

## A gateway's refusals

### The method

Six nodes at 3+2 and a gateway of two threads shared one core. The checker was [that of 2960](2960-an-attempt-to-break-overload-and-restarts.md#the-method). A surge was 7 s of 100,000 requests a second from 200 connections, with slow scripts among them, of which about 2,000 a second were served.

### What held

No refused write was applied, no transaction was torn, and no reply was out of order. One run reported doubled writes, because two runs had been given the same keys.

- **A surge was over within 2 s of its end**, in five runs of five, where it [took 100 s before](3404-a-gateway-judges-its-own-queues.md). One had a node killed in it, and one had 2% of transactions.
- A hundred light clients beside a surge had no refusal.
- Nothing was refused to 1, 4 or 20 copies of `valkey-cli --pipe`, to a lone pipeline of two million requests, or to 4 to 20 deep pipelines.
- At 20,000 requests a second, nothing was refused when a node was killed or paused, or the gateway was paused for 2 s.

### What was found

- **With a third of transactions and tickets, the queue still stood 8 s after a surge** of 60,000 a second, when the run ended. Clients timed out 91 times. The gateway spares those requests by design.
- **Some connections get no reply for 5 s in a surge**, while others are refused at once. That was 4 timeouts in one plain run, 64 with 2% of transactions, and none in the other three.
- **35 of 240,000 requests were refused as a cut ended.** One node had been cut off for 4 s, at 20,000 a second. It happened in one run of three, and the gateway logged the overload.
- A burst of 1 s, at about twice what was being served, had 6% refused. Its queue was then about a second long, so that is at the edge of the rule.

## Not tried

TLS, RESP3, subscribers or publishers through a gateway, slow subscribers, several nodes on a host, real delays between pods, the loss of a rack or a pod, a rolling upgrade, and more than 140 nodes.
The cuts dropped only the packets of the end that had dialled. Links rested for 12 s at most. The gateway had no real client library, blocking command or large value, and no second gateway beside it.
