# 049 Formats with versions that code acts on

Subject: code. State: current.

Every codec acts on a protocol version, and its bytes are pinned.

**Problem.** A review of `bcef162` found that the rolling upgrade in promises.md was not real. The handshake chose a version and both
callers threw it away. The lease had gone from 300 to 200 ms under one version number. Swapping two variants of the peer message passed
every test. Nothing that outlives a process said what format it had, except the store's record.

[docs/testing.md](../docs/testing.md#changing-a-format) has the result. The options below were weighed by argument, and only the chosen ones were built.

## How a type describes two versions

| option | |
|---|---|
| A tagged encoding, such as protobuf | It needs no version to add a field. But it puts tags into every delta and acknowledgement, and a relay must keep the fields that it does not know. |
| A copy of each type for each version, with conversions | One new field in a holder would copy the stripe, the map, the change and three messages. |
| **A mark on the field or the variant** | Chosen: one line for each addition, at any depth, and no byte on the wire. Serde cannot pass an argument to a field, so the version is in a thread-local for the length of one call. |

## The version of a link

A link's messages are encoded before it has a connection, and are sent again on later ones, so the handshake comes too late.
A version in each frame would let a link start low and rise, but costs bytes, and deferred messages would each have to remember theirs.
None of that is needed: a node id names one process, so its versions never change. They are in its profile in the map, and a link computes
once what every handshake will choose. The preamble grew by two bytes, for a receiver whose map does not list the dialler yet.

A connection to a controller keeps nothing across reconnections. The node now says hello when the handshake ends, and not when it dials.

## The map

The connection's version is not enough for the map. A new field would be lost whenever an old node relayed the map or an old controller
rewrote it, and two different maps would then have one version number.

So the map has a *cluster version*, as Kafka, etcd and CockroachDB do, and holds nothing newer. Raising it automatically, once every member supports
the next, was rejected: the last node's restart would end any chance of a rollback, and the map does not list the controllers. An operator raises it. It
cannot be lowered, since that would have to take fields out of stripes and formats out of lanes.

Two traps turned up on the way.

- The error for an unreadable store advised deleting the map. That is right for damage, and wrong for a newer format. The two are now told apart.
- An old controller with an *empty* store would ask a node for the map, get it without its new fields, and store that. It now stops there too.

## Golden bytes

Samples written by hand can miss a new variant, and each new field would mean editing them. So a deserializer of about 300 lines makes them up from the
type, and visits every variant of every enum. It writes the names beside the bytes, or swapping two fields of one type would go unseen. The price is
that a rename changes the text, though not the bytes. What serde does not see is pinned by hand: the handshake, the framings, the store's header, a
delta, a page's checksum, the coefficients, and the hash of shared epochs.

| planted mistake | caught by |
|---|---|
| `Ping` and `ReceivingLongFrame` swapped | `golden_peer_messages` |
| a link encodes in the release's own version, not the link's | 10 of the simulator's first 46 seeds |
| an old controller takes a newer map from a node | `an_old_controller_stops_at_a_newer_map_whether_the_store_or_a_node_shows_it` |

**A wrong step.** The simulator first drew the mix of releases from the scenario's generator. That shifted the keys of two scripted regressions, which then failed.
The mix now follows from the seed's number, and draws nothing.

## Timing

Leases already carry their durations, and the margin for drift is applied by the granter alone. Of the other timeouts that two processes share, the handover's
ends in an ordinary fence, and the rest decide only when to evict, to form a cluster or to choose between forks. To check that reading, eleven of them were set
against their asserted relations at once: no wait for a handover, a retired owner, a rival map, formation or a resumed node's reports; probes after 50 ms, stalls after 120, silence after 150
and eviction after 10; and no noticing of pauses. None of 2,000 seeds failed. Every process had the same wrong values, so this tests the relations and not every mixture.

## Lanes

These came first, in `09580cf` and `9af485d`.

- A lane starts with a superblock of 24 bytes: magic, format, slots and hash seed. Every operation checks it, and a lane's bytes can be read with nothing else.
- A record's tag byte has four bits for its kind, and one for compression. A record of under 512 bytes still has three bytes of overhead, and a longer one four or five.
  `crates/keyspace/tests/golden.rs` pins a whole lane.
- A holder's pages and unsaved deltas can be set aside as a `DormantLane` and opened again: in place, through a fence and a cut, or as a learner, which no write waits for and
  which the owners catch up from a log. Restarts and backups need both.
