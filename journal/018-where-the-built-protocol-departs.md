# 018 Where the built protocol departs from the modelled one

Subject: protocol. State: replaced in part by 045.

Map gossip, one stream a peer, retraction and checksums close four holes that the model left.

> **Replaced in part by [045](045-leases-from-the-stripe.md):** the wait after a halt.

The model of `003` left out reconnects, moves, checksums and too many failures. Working those
through before writing them turned up four holes. These are arguments, not measurements; the
simulator was then pointed at each.

**A controller that dies while announcing a change.** The plan was to set aside a message that is
ahead of the receiver's map. But if the only controller dies after telling one holder and not
another, that message waits for ever, and "writes go on with no controller" is false.

| option | verdict |
|---|---|
| Send the stripe's roster ahead of each new epoch's messages | A second way for a map to get in, with its own checks against restored stores. |
| Push every change of the map to every peer | 23 more copies of each change at each of 1,000 nodes. |
| **Ask the peer that is ahead** | Chosen. One round trip, only in the race, through the same door as a controller's update. |

**One stream for each lane and parity** became one for each pair of nodes. It gives the same order,
with one buffer and one acknowledgement instead of hundreds. Frames carry their own offset, so any
connection can carry any frame, and there is no handshake to resume. The price: a node that is
dropped from the map must come back under a new name, since the others have forgotten its stream.

**"Every other key stays readable" past m failures.** Say two data lanes and a parity are gone. A
surviving owner has a write in flight to that parity. It can never be saved, so by read-waits its
key can never be read, and under load those are exactly the hot keys.

| option | verdict |
|---|---|
| Settle the write on the parities that remain | If the missing parity was only paused, a later cut undoes a write that has been shown. |
| Give the missing parity up | Then nodes that were only paused no longer bring all their data back. |
| **Retract the write by one more delta, and show what is saved** | Chosen. Its writer was told `UNCERTAIN`, so either outcome is allowed. |

A later cut may fall between the write and its retraction, and so bring the write back. That is
allowed too, but not while the old owner still reads the old value under its lease. Hence the
controller's rule: no new owner until a lease after a stripe stops being halted.

**A write over a flipped bit.** The plan was to update a page's checksum from just the blocks that a
write changes. If one of them holds a flipped bit, the delta carries the flip to the parities and
the checksum matches neither the page nor its decode: one bit has cost a page for good. So a write
checks every page that it touches, first. That made pages 1 KiB rather than 4, and made the checksum
a plain hash of the page from a library, with no incremental scheme of our own.

**Fencing by message, not by map.** Fencing as soon as a parity sees the new map is simpler, and was
the first draft. But then every planned move answers `UNCERTAIN` to the writes in flight. A parity
now follows the old owner until the heir's fence arrives, which leaves time to hand over.
