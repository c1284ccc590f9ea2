# 074 Sorted sets under the promise of memory

Subject: clients. State: current.

Shorter entries and larger leaves bring sorted sets under 1.7x, for more CPU.

**Problem.** With members of 100 B at 6+2, a sorted set took 1.70x with whole scores and 1.82x with fractions, and up to 1.99x once half was removed ([072](072-the-price-of-a-large-collection.md)).
The promise is 1.7x, and had been given an exception.

## Where the bytes went

A member of 100 B and its score count as 108. With a fraction it took about 135 in the lane: 114 in the tree by name, 14 in the tree by weight, and the rest in the nodes' trailers, slots and spare bytes.

Eight nodes also take close to 0.3 GB whatever they hold. The program's pages count in each of ten processes, for 107 MB. The heaps take 60 to 80. The rest is in the state directories, where each of
about 880 lanes has 64 KiB of headroom, a log and checksums. That is 0.13x of 2.2 GB, so a lane may take only about 1.18 times its data.

The last column of the old table was taken with 1 GB left, although the promise is measured with 2 GB or more. The suite now loads twice as much, as the one for plain keys does.
That alone would have left fractions well over 1.7x.

## What was changed

The lane's length over its raw bytes, when loaded and then after churn with half removed, from `cargo run --release -p stripewell-keyspace --example collections -- 100000`:

| | hash | whole scores | fractions | delta of adding or removing a member, with whole scores |
|---|---|---|---|---|
| before | 1.144, 1.158 | 1.210, 1.253 | 1.278, 1.323 | 807 B |
| shorter entries | 1.103, 1.117 | 1.172, 1.208 | 1.198, 1.240 | 761 B |
| **and fuller, larger leaves** | 1.103, 1.107 | 1.133, 1.144 | 1.165, 1.178 | 1,533 B |

- **A name's hash is not stored** in the tree by name. A search bisects the leaf, and hashes the four or five names that it meets. A name of over 256 B keeps its hash, so that no search hashes 64 KiB.
- **An entry by weight has only the top four bytes of a long member's score.** The rest lies beside the name, which a tie has to fetch anyway. But times in milliseconds tie in those
  bytes for a quarter of an hour, and each tie costs a search. So members of up to 64 B, such as the ids of sessions, keep their whole scores.
- **A sorted set's leaves by name hold 2,560 B**, and not 1,024. A leaf of tiny entries holds 64 of them, and not 32. Neighbours merge if they fill seven eighths of a node, and not three quarters.

A set of 16 B members gained most, from 1.595 to 1.306.

| not done | why |
|---|---|
| Larger leaves for every type | Hashes and sets do not need them, and would send larger deltas. |
| Less headroom for each lane | It would win about 0.02x, in small clusters only, and writes would wait for grants more often. |
| Counting the program's shared pages once | It would lower the figure and save nothing ([025](025-the-last-tenth-of-memory.md)). |

## The price

Memory is a promise and CPU time a goal, so the goal paid. Adding or removing a member of a sorted set sends twice the bytes. The two builds ran side by side, once, on a machine at a load average of over 100.
These are microseconds of CPU for a pipelined change among a million members, and only large differences mean anything:

| | before | after |
|---|---|---|
| hash: a value changes | 12.5 | 12.3 |
| hash: a field is added or removed | 25.5 | 26.8 |
| sorted set: a score changes | 30.3 | 30.2 |
| sorted set: a member is added or removed | 28.4 | 46.4 |

Without pipelining, the last two went from 36 and 37 to 50 and 72. A range of long names also hashes a few names for each member that it returns, which was not measured on a quiet machine.

**Wrong guess.** That shorter entries would be enough. They were free in deltas, but left fractions at 1.24 after removals.

**Not explained.** While 64 clients loaded hashes flat out on that machine, holes stood at up to 7% of the records, and in sorted sets at up to 2%. They were under 1% a minute after the last write.
