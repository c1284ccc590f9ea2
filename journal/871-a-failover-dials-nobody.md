# 871 A failover dials nobody

Subject: failures. State: current.

The driver keeps an authenticated, unused connection to each node of the pod, and gives it to the next dial.

**The problem.** A node has links only to the holders of its stripes. When a host dies, its heirs and their new stripes are strangers. In a pod of 96 nodes one death caused about 2,600 dials, each with two handshakes on the event loops, just when those loops had verdicts and takeovers to deal with.
rustls also offered P-384 first, which cost the busiest loop 147 ms where X25519 cost 72.

|option|verdict|
|---|---|
|Offer X25519 first.|Taken. It halves the cost, and leaves five round trips in each failover.|
|An idle *link* to every node of the pod.|A prototype had 372 dials and 46 ms. But a link is more than a connection. It divides the window for a rebuild's pages, which is shared by the number of links, and it reports a refusal to the controllers. It is dialled again every 0.2 s while its peer is dead, and the transport walks all links every 0.5 ms.|
|Handshakes between nodes on other threads.|The round trips would stay.|
|**A standby connection in the driver.**|Taken.|

## The design

- The node lists the living members of its pod, on other hosts, that it has no link to. Of two nodes, the one with the lower id dials first, so only that one lists the other.
- The driver dials three of them every 0.1 s, and goes through TLS and the proof of the secret. Then nothing is said.
- When the node dials that address, it gets the connection at once. The other end gives it to its node at the first byte. One round trip of preambles is left.
- A standby connection that ends is dialled again after 5 s, and the node is not told. So it is no evidence of anything, and a death causes no dials for it.

To both nodes this is an ordinary dial that happens to be quick. The transport has not changed, and the simulator's dials, which may be quick, late, reset or refused, already cover it.

**Dials.** With 16 hosts of four nodes and one host silent, the survivors made 114 and 127 dials in the first 3 s, against 1,216 for 0.1.0. That was on a shared machine.
The CPU of those seconds did not fall with them: the busiest loop took 210 ms over calm, against 79. Much else has changed since 0.1.0, and a profile of the extra is flat, with copying, allocation and the encoding of maps at its top.

**Memory.** In a pod of 96 nodes with a secret, the nodes' open files went from 4,612 to 11,064 within three seconds of the start, and their resident memory rose by 46 MB. That is at most 7 KB for each end, or 0.6 MB a node with a whole pod.
The ledger is charged 8 KiB for every connection to a peer, which it did not count before.

## What is left

- If the node with the lower id gets the map more than 30 ms after the other, the other dials afresh.
- The survivors still dial the dead host, to learn that it is dead.
- A firewall that forgets idle connections sooner than TCP's keepalive of two minutes makes the first dial wait for its timeout.

**A test that failed.** The first test took away every node's right to open a file, and then killed one. On a loaded machine the cluster twice ended up unavailable. The test was wrong in two ways. It took 16 sockets for a whole mesh, which has 23, and a node that had lost its controller could never dial it again.
By hand, with the whole mesh, a kill was repaired though no node but one could open a file. With the controller stopped for 3 s it was not, and it was again once files were allowed.
The test now finds each connection by its socket, and counts the new stripe peers that had to dial.
