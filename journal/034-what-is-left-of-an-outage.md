# 034 What is left of an outage: the lease and the queue

Subject: rebuilding. State: replaced in part by 045.

Run waiting requests dry and read ahead, so that a cold lane's decodes overlap.

> **Replaced in part by [045](045-leases-from-the-stripe.md):** the lease.

**Problem.** After a freeze at Kestrel's load, writes were out for 0.9 to 1.3 s, and on separate machines for 4 s. A timeline in steps of
100 ms showed three parts: 0.5 s to evict, 0.35 s to outwait the lease, and then the queue.

## The lease

A silent owner's last lease has usually run out before it is evicted. But the heir cannot know that: another controller may have heard
the owner all along.

| option | verdict |
|---|---|
| Count the wait from the owner's last beat | Wrong, for that reason. |
| Ask every controller when it last granted one | Saves the whole wait, but only if the heir's list of controllers is the owner's, and each address is one process. A mistake in a deployment would become a stale read. |
| Let a lease hold only while the parities answer | A dead parity would stall reads, as in `004`. |
| Withdraw the lease in the map, after half the patience | Safe, and would save about 250 ms. But every hiccup would change the map twice, most of all under overload. |
| **A lease of 200 ms, not 300** | Chosen. It saves 115 ms of every takeover, and the argument stays as it was. |

Only the last was built. Its price: when an answer is 100 to 200 ms late, reads are now confirmed by a round trip, where they were not before.

## The queue

Delay was added by a relay in front of each peer port. A cold key takes three or four decodes in a row, each of two round trips.

- **Writes are rehearsed.** The requests behind a waiting one used only to look their keys up, so each write then waited in its turn for
  the pages of the room that it took and left. Now each is run and rolled back, whatever it is and whatever the allocator does.
- **Rehearsals are paced**, at a quarter of a decode. Before, every message to the lane set one off. One for each decode was tried first, and
  was too few: a page that came just after a rehearsal waited out a whole gap.
- **A decode takes the four pages below** the one that was missed, and no longer an aligned four. A record is found by its end, so its value
  comes with it.
- **Reads look back in a lane that lacks pages.** Nothing required it to be whole, and a hot key's reads were waiting for its writes.

The longest wait in ms, with eight or nine nodes of 1 GB raw on one busy machine. Each figure is a single run. "After" also has the windows of
`035` and, except where it says otherwise, the new allocator.

| round trip | fault | reads, before | after | writes, before | after |
|---|---|---|---|---|---|
| loopback | kill | 625 | 51, 73 | 916 | 263, 260 |
| loopback | freeze | | 711 | | 721 |
| 10 ms, with the old allocator and lease | kill | 710 | 245 | 1,337 | 597 |
| 25 ms, at 6+2 | freeze | 1,133 | 1,201 | 1,924 | 918 |

**Tried without gain.** Counting clients' decodes against the sweep's window, so that it stands back from a rush of cold keys: with two
deaths at once, reads waited 601 and 968 ms with it, and 373 and 388 ms without, though the machine was busier for the former.

**Left open.** At 25 ms, reads after a freeze still miss the second: half of it goes to the eviction, and a batch of cold keys takes four
or five decodes of 50 ms. Only fewer steps from a key to its record would help.
