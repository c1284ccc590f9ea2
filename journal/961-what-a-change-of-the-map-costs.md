# 961 What a change of the map costs

Subject: failures. State: current.

Applying a map takes a node under 1 ms; the stalls came from handshakes with P-384, from a wait to join, and from twenty nodes' messages on four cores.

[880](880-roll-calls.md) guessed that each change stalls its stripes for 15 to 40 ms because the map is dear to apply. A trace of every node says otherwise.

|step|ms|
|---|---|
|one node applies the map|0.5 to 1, or up to 4 if it loses its core|
|from the first node having it to the last|about 10|
|from the verdict until the last heir serves|about 35|

In the first 0.25 s, a quarter of all CPU time was the kernel sending packets. With a core for each node those waits should overlap, so they were left alone.

## A restart

A killed host had its lanes back after 69 ms, and its stripes took writes only after 218 ms.

- **Every handshake used P-384**, though [871](871-a-failover-dials-nobody.md) had put X25519 first. Our rustls's listener ranks the groups by itself, and asks for a retry with P-384 whenever that is offered. A restarted node spent over 0.1 s on its links.
  A cluster's processes now offer each other only X25519, which is as strong as the Ed25519 key that a secret gives them. Fourteen links then took 15 ms. Clients that offer P-384 still get it, since to drop it could shut some out.
- **A join waited 22 ms for others to batch with.** A node with lanes now waits an eighth of that.
- **A host's second node waited for its next tick.** The first one's join drops a member, and nobody may join before reporting that version. A restarted node now reports each map at once.

|`kill -9` of a host, on four shared cores|longest wait, s|pod time lost, ms|
|---|---|---|
|before|0.24, 0.22, 0.16, 0.21|64, 80, 42, 72|
|X25519, and the shorter batch|0.18|13|
|and the prompt report|0.12, 0.10|31, 14|

To replace a dead parity at once, and give it back only when its links are open, was designed and not built. The handshakes had become too short to pay for two more changes of the map.

## A rolling restart

It still loses 520 to 960 ms over ten hosts, whether or not the client follows `ASK`, against a goal of 130. The loss comes in the 0.1 to 0.3 s around each handover and each start, and strikes even reads of other hosts that wait for no peer.
So it is probably the four shared cores: [840](840-a-planned-stop-hands-its-lanes-over.md) lost 89 ms on eight. Those moments have not been profiled.
