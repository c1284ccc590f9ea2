# 861 Prefetching for the requests ahead

Subject: speed. State: replaced by 951.

Prefetching whole pages for the next dozen keys gains a tenth on one processor and nothing on another, and rolling and foreseeing a write's hole add nothing that could be measured.

**Problem.** A transaction verifies every page that it uses, but a read prefetched only its own bytes. In a profile of pipelined `GET`s, the wait for a page's checksum alone took 9% of the servers' time, and copying and hashing 15% more.
A model of the store in C had gained 14% on a `SET` and 17% on a `GET` from a *rolling* pipeline, which also fetches the hole that a write will take.

## What was built

Keys wait in one queue, in the order in which their requests will run: a pipeline's, or those of many connections that each sent one request. Before a request runs, the keys 12, 8 and 4 places ahead each take one step, to their bucket, their trailer, and their value or hole. A fourth step is for a bucket that has overflowed.
A command says whether it needs only the trailer, the value, or room for a record of some size. The hole is foreseen by a copy of the allocator's choice that changes nothing. A lane with a dictionary does not foresee it, since the compressed size is unknown.

## How it was measured

Two clusters of one program differ by up to 15% ([142](142-fewer-waits-at-the-owner.md)), so the variants took turns inside one cluster, every 70 ms, and each node logged its CPU time and its keys. That switch was not committed.
The cluster had 16 nodes at 6+2 with state directories, Zipf keys, and pipelines 16 deep. Cells are µs of user and kernel time on all nodes, with standard errors.

On a shared and very busy Zen 5 machine, with 2 GB:

| | `GET` | `SET` | 77% reads | the same, unpipelined |
|---|---|---|---|---|
| no prefetch | 3.24 ± 0.04 | 15.87 ± 0.27 | 7.88 ± 0.14 | 27.5 ± 0.4 |
| rolling at 6, 4, 2, with a read's own bytes only | 3.35 ± 0.05 | 15.25 ± 0.25 | 7.68 ± 0.14 | 26.9 ± 0.4 |
| whole pages, 32 keys in step | 2.75 ± 0.04 | 15.37 ± 0.22 | 7.01 ± 0.11 | 26.4 ± 0.5 |
| whole pages, rolling at 6, 4, 2, no hole | 2.86 ± 0.03 | 15.21 ± 0.25 | 7.24 ± 0.15 | 26.4 ± 0.4 |
| the same, with the hole | 2.82 ± 0.05 | 15.18 ± 0.26 | 7.25 ± 0.10 | 26.0 ± 0.4 |
| the same, rolling at 9, 6, 3 | 2.79 ± 0.04 | 15.17 ± 0.26 | 7.09 ± 0.10 | 25.7 ± 0.4 |

On a quiet machine of 32 cores, with eight for the servers and 4 GB, **no variant gained anything**. Other runs on that kind of machine had a Zen 3.

| | `GET` | `SET` | 77% reads |
|---|---|---|---|
| no prefetch | 3.20 ± 0.02 | 16.39 ± 0.16 | 6.81 ± 0.06 |
| a read's own bytes only | 3.34 ± 0.03 | 16.55 ± 0.19 | 7.04 ± 0.07 |
| whole pages, 32 keys in step | 3.27 ± 0.03 | 16.66 ± 0.28 | 6.88 ± 0.07 |
| rolling at 12, 8, 4, no hole | 3.29 ± 0.03 | 16.34 ± 0.18 | 6.89 ± 0.07 |
| the same, with the hole, as it is now | 3.28 ± 0.03 | 16.62 ± 0.22 | 6.81 ± 0.06 |
| rolling at 6, 4, 2 | 3.28 ± 0.03 | 16.52 ± 0.16 | 6.91 ± 0.07 |

Beside Valkey 9.1 there, in three rounds, requests a CPU second were 0.94 of Valkey's for `GET` (0.93 to 0.95), 0.29 for `SET` (0.27 to 0.29) and **0.47** for the mix (0.45 to 0.48). The goal for the mix was 0.8.
A `GET` took 2.12 µs of user time, and a `SET` 11.06 on its three nodes, where the budgets are 0.9 and 5.8. The first release reached 0.44 in an earlier run.

`cargo xtask counts --time strings` times the owner alone, with 250,000 uniform keys and no kernel. On the shared machine, with huge pages, variants in one run gave:

| µs at the owner | `GET` | `SET` | `EXPIRE` |
|---|---|---|---|
| no prefetch | 2.03 | 6.11 | 3.18 |
| a read's own bytes | 1.90 | 5.38 | 2.75 |
| 32 keys in step | 1.43 | 5.27 | 2.72 |
| rolling, no hole | 1.38 | 5.01 | 2.75 |
| rolling, with the hole | 1.42 | 5.08 | 2.73 |
| every second cache line only | 2.17 | 5.65 | 3.23 |
| into the second-level cache only | 1.70 | 5.35 | 2.77 |
| the first line of every run before any other | 1.43 | 5.14 | 2.72 |

## Wrong guesses

- **That rolling would hide the waits.** Most samples in the prefetcher lie on the first prefetch of a run, which does not retire until its address is translated ([028](028-waiting-for-memory.md)). Huge pages in the guest did not end that, perhaps because the host's pages are small. A request is far longer than the processor's window, so it overlaps little of the wait.
- **That a write waits alone for its hole.** The transaction prefetches the hole as soon as it is chosen, and then spends about a thousand instructions in the free map. That already hides most of the wait.
- **That the lane's first page is in the cache.** Since transactions read a kept copy of it, the probe alone touched the lane's own, and 11% of the prefetcher's samples were those loads. It now reads the copy.

## The layers

These are instructions at the owner, 16 deep, from `cargo xtask counts`. They include the work on pages, which [850](850-a-transaction-on-copies.md) and the entries after it changed meanwhile.

| | `GET` | `SET` |
|---|---|---|
| before | 10,724 | 32,383 |
| with private copies of pages, an admission in each lane, and one read path | 9,122 | 29,331 |
| with kept pages, the cursor and this prefetch | 8,479 | 28,489 |
| with the look-up inlined, and a bulk reply's head in one store | 8,055 | 28,355 |

Two changes remove waits rather than instructions, and were not timed alone. Adding each request to its slot's totals missed the cache, for 2.5% of a `GET`'s time, so 32 are now added at once.
A lane's last 16 unsaved changes are searched one by one, where the upkeep of a table of them took 1.3% of a `SET`.

## The distance from the roofline

The model needs 0.59 µs for a `GET` and 2.47 for a `SET` at the owner, and the budgets were 0.9 and 3.7. The owner alone took 1.13 to 1.43 and 5.0 on the shared machine, and a real cluster takes about twice the budgets, so **both are missed**.
Of a `GET`'s 8,055 instructions, 2,400 copy and verify pages, 1,250 prefetch, 900 parse and hash, 800 search the index, and about 1,900 are the layers between the connection and the keyspace.
No one layer has over 420. They would go only with a second path for plain requests, past the pipeline's states, the meter and the observers, and that would be a second place for every rule on when a request may run.
Inlining the counters of the header gained a tenth of their 635 instructions, and was not the easy win that it looked.

## Next

- Foreseeing the hole has gained nothing in any measurement, and costs several hundred instructions of a `SET`. Remove it: `KeyUse::Replace` and `heap::likely_start`.
- Find out why prefetching is worth nothing on the quiet machine. A `GET` takes 2.1 µs there for 8,000 instructions, so it still waits for something. That needs the processor's counters, which these machines lack.
