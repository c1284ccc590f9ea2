# 2351 A detour through a third node

Subject: failures. State: current.

A link that falls silent opens one more connection through a node that reaches its peer, so a partial cut is mended in 0.16 s below every protocol, with no verdict.

## The problem

Every write waits for each parity of its stripe, and a takeover or a decode needs nearly all holders. So a stripe needs every one of its links, and the only remedy for a broken link was to replace one of its ends. That mends what m hosts explain, and no more.

|cut, under 2,000 requests a second|writes good within 1 s|
|---|---|
|three of the 45 links among ten hosts at 6+2|8 to 65%, or 82 to 89% with no controller|
|three hosts from three|17 to 58%|
|two of three zones from each other, nine hosts at 4+2|0 to 29%|

Valkey served everything in all three, since it acknowledges a write before any replica has it. [Not halting](2350-blame-halts-no-stripe.md) only gets back to what no controller would have served.

## The options

1. **Move only the parities whose links are broken.** It needs the map to know of links, and a placement that colours a graph. Two zones that are cut apart have no such placement, since a stripe must span all three. It also leaves leases, decodes and takeovers as they are, which need the links between data lanes too.
2. **Have one parity pass deltas on to the other.** That mends writes alone. Each of fence, witness, snapshot, lease and publish would need a case of its own, and the order between a delta and a page's reply would have to be proved again.
3. **Splice two sockets at a relay.** TCP would give flow control for nothing. But peers' sockets are always read, so the driver would need backpressure for them, and each detour would cost two TLS handshakes and four descriptors. To find a relay would still take messages, or else dials that hang.
4. **Send each frame as a datagram through any relay.** Frames carry their offsets, so that looks enough. But a frame may have 8 MiB, and would lie whole at the relay. And skipped frames are asked for again by closing a connection, which there would not be.
5. **A connection whose bytes are messages on two other links.** This is built.

A link already outlives its connections, resends on each new one, and ignores repeats. So the fifth needs no new argument for safety: a detour is a connection that happens to have no socket. It begins with the same preambles, so a forgotten or rolled-back node is found out in the same way. The driver, the stripe's protocol, the leases, the broker and the controller's verdicts are unchanged.

## The choices in it

- **When to look.** An idle peer acknowledges at its next tick, so a silence means something only after 150 ms. A stall is reported at 250 ms. The search fits in between, and the controller never hears of a link that it mends. It is not waited for either, so a dead host is replaced as early as before.
- **Evidence, not a timeout.** The peer answers the search both ways, and the detour is opened only if the direct answer does not come within 4 ms and a usual wait of the other. A paused peer and a queue that both paths share cause no detour.
- **Whom to ask.** Eight nodes of the peer's pod to which there is a direct connection, which are mostly the stripe's other holders. After 250 ms, or at once for a spare, more are dialled. A relay with no link to the peer dials it, and queues nothing. Queuing the question there would have made the relay's own link stall and search, and so on across the pod.
- **A relay keeps no state.** The ends number their bytes and acknowledge them. The relay writes a window of 64 to 512 KiB into each acknowledgement, by the room that it has left. A relay that cannot pass bytes on, or holds three times its share of them, says that the connection has ended.
- **One hop.** Nothing is sent on a link that is itself on a detour, which rules out loops. A pair that only a longer path joins is blamed as before.
- **The wait is not held against anyone.** A detour restarts the timer of the open question. Otherwise three cut links would look like three hiccups, and lengthen the pod's timeouts just when a death costs most.
- **Going back** is by a new dial, after a second. A path that lets handshakes through and drops long packets would flap, so that wait doubles up to 16 s.

## The results

Real processes in network namespaces, with the same load, on three shared cores.

|cut|writes good in the first 2 s|longest wait|from 2 s on|median write, calm and cut|
|---|---|---|---|---|
|three hosts from three|100%|0.17 s|100%|0.59 and 0.64 ms|
|two zones, 1.5 ms apart|100%|0.22 s|100%|4.2 and 6.3 ms|

No node was replaced in either. A host that then lost its power cost its own keys the clients' timeout of 1 s, as it does with no cut. The links went back 1.3 and 2.6 s after the network was mended.
Eight clients that wrote values of 2 MiB across a cut of four hosts from four, with one host left as the relay, got 163 writes in 6 s against 209 in calm, and no error. With a fixed window of 512 KiB that was 139 against 195, in one run each. With only packets of over 300 bytes dropped, 3 of 24,000 requests timed out.
In a cluster with three hosts and the controller still on release 0.3.0, three upgraded hosts were cut from three, and every request was good. A further cut between an old host and a new one was blamed as before.
In the cut between zones, etcd 3.4 lost its leader now and then, for over a second. That is its own answer to such a cut when `--pre-vote` is off, and delays only a failover.

## What went wrong on the way

- A detour's id was first marked by the index of a slab, which only clients were thought to use. Accepted peers get one too. So some real connections were taken for detours and never written to. The detours then mended those links, and 1,000 seeds nearly all passed. Only a script that expected no detour after a pause showed it. A mechanism that heals faults also hides bugs, and needs a test that it stays idle.
- The first search set a timer for every wait. Idle links often owe an acknowledgement for 100 ms, so calm nodes woke for nothing. Four scripts that depend on exact timing showed that. Only an open question has a timer now, and the tick sees to the rest.
- With rounds 50 ms apart, a spare that a controller had asked to probe across the cut found no relay in time. It has no links, so it must dial a relay, and the relay must dial the peer. Two such witnesses had a living node called silent. Rounds now begin 25 ms apart, and a node with few links dials at once.
- The window was 128 KiB at first, and 1 KiB in the simulator. Two seeds of 3,000 then needed over a second for a burst of writes to large collections, with 22 ms for a round trip of both hops. A fixed window of four times that was worse. Two busy detours then filled a small relay, which ended them, and they sent all their bytes again: one seed had 300 such refusals in a second. So the relay now sets the window, and ends a detour only as a last resort.
- The simulator's check first allowed 3 s for a death during a cut. That is the controller's longest wait in a pod with hiccups, with nothing left for the vote, and one seed of 1,500 met it. It allows 3.5 s.
- That check also wanted an answer within a second to writes that must be refused anyway, after a death with no spare host. A node may hold those for 1.5 s, and did behind a long script's lock, in two seeds of 3,000. They are no longer sent.
- Five scripts and two tests of real processes cut one link in order to keep two nodes apart, and the detour joined them. So do the seeds' scripted scenarios. Those now run with no relays, as a cluster does beside release 0.3.0, and so does one other seed in five.

## What is not mended

A firewall that refuses, and also parts a node from a controller, makes that node look dead before any search has begun. Its lanes are replaced, and given back once a controller hears it. To wait for a search would slow every failover after a crash.

A link that is slow or lossy, but not silent for 150 ms, stays direct. A link between a node and a controller has its own relays, which begin only after 2 s.
