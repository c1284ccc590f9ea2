# 008 Commands as transactions that may run twice

Subject: clients. State: current.

Every command is a transaction that may be rolled back and run again.

**Problem.** A command can meet an absent page at any access, and be rolled back even after it ends. Redis's
commands assume that they run once. Ours must give Redis's replies all the same, alone, in `EXEC` and in a script.

**Two kinds of command.** A *data* command sees only one slot's keys and the reply buffer, so running it again is
always safe. A *node* command sees the session and the host. In `EXEC`, the data commands are one transaction and the
node commands run after it, their replies spliced in. Commands over many lanes take many short transactions, keep
their place in the session, and are refused in `MULTI`.

**`WATCH`.** A version in each record would cost memory on every key and a delta on every write. Instead a watch
holds a count of this node's committed writes to the key, the lane's tenure, and whether the key existed. Expiry and
`FLUSHALL` only remove keys, so they need no hook. Watched keys must share the transaction's slot, which Redis 7.0
does not ask: one transaction vouches for one lane, and a node may have lost another without knowing.

**Hashes** are fields and values end to end, with no count or index, so a counter that changes at the same size
changes only its own bytes (4, in the test). The price is a scan. Unpacking every field to change one was the first
version; splicing replaced it. Three alternating runs of `examples/pace.rs`, on a machine at a load of about 50:

| `HINCRBY` of the last field | unpack and repack (in e990df2's parent) | splice |
|---|---|---|
| 50 fields | 1.7-2.5 µs | 1.0-1.5 µs |
| 5,000 fields | 163-197 µs | 57-91 µs |

In the same runs `GET` took 0.20-0.26 µs and `SET` 0.32-0.39 µs from bytes to reply, with the lane in cache; neither
allocates. So commands flagged `fast` are not timed for the slow log: two readings of a clock would show.

**`INCRBYFLOAT`** uses 80-bit floats in software (`rustc_apfloat`). With doubles, 0.1 + 0.2 does not print as Redis's 0.3.

**What the comparison with Redis found**, in 60,000 random rounds with halts injected: the order of `COPY`'s errors,
the arity of `COMMAND GETKEYS`, that a cursor may be negative, and that Redis stops queueing once a transaction is
doomed. One trace of the last remains and is documented: `CROSSSLOT` outranks a broken watch.
