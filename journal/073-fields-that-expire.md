# 073 Fields that expire

Subject: clients. State: current.

One small write saves the expiry of any number of fields.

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

**A second wrong guess** was that maintenance would keep up. It has a share of the node's time, and a client has the rest. In 5 s, one connection that set fields of 1 KB to expire
in 1 ms grew its lane by 139 MiB, and `HGETALL` of the 200 fields that stayed ran out of time. One that repeated `COPY ... REPLACE` of a 500 KB hash grew it by 397 MiB. So a write
now frees as much garbage as it allocates. Giving maintenance more time would only have moved the rate at which it loses.

`WATCH` used to notice expiry as a key that existed and no longer does, which misses a field. It now compares the key's next expiry, of itself or of any field. `CLIENT TRACKING` uses the same time.
