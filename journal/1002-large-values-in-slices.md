# 1002 Large values in slices

Subject: clients. State: current.

A command on millions of members locks its keys against writes, runs in slices of 2 ms, and builds its result in a hidden key that one last transaction links.

| option | |
|---|---|
| Raise the limits of a request. | Every key of the lane would wait for seconds, and one delta would take hundreds of megabytes at each parity. |
| Read a snapshot, and let writes go on. | The trees would need copy on write, which every small write would pay for. A store could not be linearized after a write to its source. |
| Lock the keys, and build a draft. | Chosen. Only writes to the same keys wait. |

**A draft is an ordinary key** with an expiry of 10 s, which its builder keeps putting off. So coding, takeovers, rebuilds and backups need to know nothing of it, and one that is abandoned goes as any expired key does. The price is that `DBSIZE` counts it.
A lock is an entry in the table of watches, so a write to another key pays for no further test.

**A trim frees whole leaves of the tree by score**, unread. Its members stay in the tree by name until a sweep, and meanwhile a name counts only if the other tree has it too. A trim of over about 600,000 members that also keeps many builds what it keeps as a draft.

**A string of over 1 MiB is a collection of chunks**, so compaction never has to move a block of 8 MiB.

On a shared and heavily loaded machine, with a development build at 4+2, to the reply's first byte:

| members | command | Stripewell, ms | Valkey, ms |
|---:|---|---:|---:|
| 20,000 | `ZUNIONSTORE` | 49 | 13 |
| 200,000 | `ZRANGE` of all | 45 | 67 |
| 200,000 | `ZUNIONSTORE` | 275 | 232 |
| 200,000 | `COPY` | 254 | 92 |
| 200,000 | `SMEMBERS` | 85 | 29 |
| 2,000,000 | `ZRANGE` of all | 701 | 1,069 |
| 2,000,000 | `ZUNIONSTORE` | 3,258 | 6,934 |
| 2,000,000 | `COPY` | 3,035 | 1,479 |
| 2,000,000 | a trim of half | 2,303 | 788 |
| 1,000,000 | a trim to 100 | 2 | 595 |

These were taken before [leaves of rows](1003-rows-of-the-bits-that-differ.md).

A `GET` or a `SET` of another key in the same slot took 5 to 8 ms at the median during those commands on two million members, and 21 ms at worst, in one run on reserved cores. On shared cores with a load of about 190, the worst was 47 ms.
A `SET` of 8 MiB took 294 ms there and a `GET` 46 ms, against Valkey's 42 and 17.

Not done: collections inside a transaction or a script do not run in slices. [1093](1093-two-million-members.md) adds more commands.
