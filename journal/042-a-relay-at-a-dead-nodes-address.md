# 042 A relay at a dead node's address

Subject: security. State: current.

Processes that have a secret always speak TLS to each other.

**Problem.** Without TLS, the handshake proved that its messages came from a holder of the secret, but not that the
socket led to one. The documents said so of "someone on the path". An attack from outside showed how cheap that place
is: when a node dies its peers keep dialling it, so any process that takes its port can pass their handshake on to a
living node, and is then admitted to a stream on which it may send deltas and read pages.

**Options.**

| | stops | leaves |
|---|---|---|
| Put the address dialled in the proof | passing a call on to another node | A controller has no one address, so a relay at a dead controller's can still read the map, and forge one. So can anyone on any path. |
| Also add a MAC to each frame | forgery | Keys, values and the index's hash key can be read. |
| Also encrypt, in records of our own | both | A record layer to write twice, for mio and for tokio, with its own rekeying. No forward secrecy. |
| Also speak TLS from the first byte, with a throwaway certificate | both | Any stranger can demand a signature, and an end with no secret can no longer be told why it is refused. |
| **Also speak TLS after the handshake, with a key derived from it** | both | One more round trip for each dial. |

We built the first and the last, and only reasoned about the others. Both ends derive an Ed25519 key from the secret
and the handshake, and each must sign with it. Both loops could already speak TLS, so what is new is a verifier that
accepts one key. Bytes that arrive with the proof are refused, or a relay could slip them in ahead of TLS.

The address is kept too, since it names the fault in the log. It also keeps a proof of death that there was before:
a dial that reaches another node shows that the one dialled has gone. An impostor can fake that answer, but could as
well refuse the dial.

**Cost.** Six nodes at 4+2 with a secret, clients in the clear, `stripewell bench` with its default mix for 4 s. Release
builds took turns, five runs each, under a load average of 60 to 80 on 32 cores. Thousands of operations for each
CPU second of the servers:

| | in the clear | with TLS after the handshake | medians |
|---|---|---|---|
| no pipelining | 54.1, 54.9, 57.7, 62.2, 66.3 | 47.4, 52.3, 52.7, 57.2, 57.6 | 9% fewer |
| 16 deep | 147, 147, 162, 167, 193 | 126, 134, 139, 142, 154 | 14% fewer |

The ranges overlap, so these are rough. There is no setting to turn it off: a secret that a dead node's port can get
round protects nothing. A cluster with no secret has nothing to derive a key from, and pays nothing.

The protocol's version went from 2 to 3, and 2 is no longer spoken, since a connection at 2 could be relayed.
