# Fields that expire

**Problem.** A field's expiry must be a write, like a key's: once a client has seen a field gone, an owner with a slower clock must not bring it back. But a million fields
may fall due in one millisecond, and a request has 25 ms.

| option | why not |
|---|---|
| Delete only the fields that a request names, and leave the rest to maintenance | `HLEN` would count fields that `HGET` denies, and `HGETALL` would have to delete every one that it leaves out. |
| Delete all due fields at the first look-up | Beyond a few thousand, every request on the hash fails until maintenance has caught up. |
| **Save a time, before which every field is gone** | Chosen for large hashes. A packed one has at most 128 fields, and is simply rewritten. |

The expiries are in the same tree by weight that holds a sorted set's scores, so the number of fields before that time is one search, and `HLEN` is exact at once. The write is
a few words of the anchor. Maintenance removes the fields 16 at a time, and no client can tell. It is all done where a key is looked up, so no command has to think of it, and
`EXISTS` is right about a hash whose last field has expired. `SCAN` and `DBSIZE` still count such a hash until a request or maintenance looks it up.

**A wrong first guess.** A new owner with a slower clock may be asked to set an expiry that is before the saved time. The first version raised the expiry to that time, so that no
field is born expired. But that lets a field outlive its expiry by twice the clocks' error, where the promise is once. Some owner's clock has passed the expiry, so the field is now gone at once.

`WATCH` used to notice expiry as a key that existed and no longer does, which misses a field. It now compares the key's next expiry, of itself or of any field. `CLIENT TRACKING` uses the same time.
