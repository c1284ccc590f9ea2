# 1094 The speed of imports and gateways

Subject: speed. State: open.

An index of a transaction's copies makes an import of small values 11 to 16% faster, which still leaves it at 0.17 to 0.45 of a Valkey replica's rate, and a gateway's time is mostly the kernel's.

## The import

A cluster's snapshot comes slot by slot, and an owner's slots are adjacent. So one master keeps one owner busy, and the rate is that owner's. It takes about 5 µs for a key of 100 B, and all the nodes together 10, where a replica takes 1.1.

Three masters were copied into eight nodes at 4+2, on a 32-core machine that ran nothing else, three times in turn. Each figure is the whole command's, in thousands of keys a second. The second run of small values waited for its host's processors.

| | 6 million of 100 B | 2 million of 100 B to 4 KB |
|---|---|---|
| before | 307, 203, 278 | 108, 102, 97 |
| **with the index** | 342, 226, 324 | 108, 102, 108 |
| with that, and four rounds in flight | 342, 255, 306 | 102, 102, 108 |
| Valkey's replicas | 1,362, 1,330, 1,127 | 238, 259, 272 |

- **The index.** Each access of a transaction searched all its earlier copies of pages, which was 15% of the nodes' time. Beyond 16 copies they are now found by page, in under 3%. Any long transaction or script takes the same path.
- **Rounds in flight** were [894](894-the-rate-of-a-live-import.md)'s first guess, and gained nothing that these runs show. They were built in 31d0e07a, and removed.

**What to try next.** A small lane claims only 4 to 16 KiB ahead, which is no more than one batch. By reading, most batches so run once in vain, and then wait for a round trip. A large lane claims a 256th of its length.
One master was copied on four reserved cores of a shared machine, once each, with both changes. With `--stripes 8`, and so far larger lanes, mixed values went from 0.47 to 0.67 of a replica's rate. Small values gained nothing.
So a claim that doubles while its lane keeps waiting should help large values. Small ones need their buckets prefetched, as a pipeline's are.

## The gateway

The figures of [1005](1005-a-gateway.md) were of a development build on starved cores. These are of a release build with two threads, in one run. It shared four reserved cores with eight nodes at 4+2 and `valkey-benchmark`. Valkey is one server with no replica.

| clients, depth, value | `SET` | direct | Valkey | `GET` | direct | Valkey |
|---|---:|---:|---:|---:|---:|---:|
| 50, 1, 100 B | 28,500 | 31,500 | 85,600 | 50,000 | 74,900 | 99,900 |
| 50, 16, 100 B | 282,000 | 217,000 | 685,000 | 342,000 | 958,000 | 958,000 |
| 20, 1, 64 KiB | 3,100 | 3,100 | 30,000 | 9,200 | 29,800 | 29,900 |

A request that is not pipelined takes 3 to 7 µs of the gateway's own code, and 14 to 27 µs of the kernel's. So only fewer writes can gain much.
A link whose node still owes replies now lets the other clients run before it writes. With one thread and a depth of 16, that took `SET` from 533,000 to 615,000 a second and `GET` from 470,000 to 533,000, in one run on eight cores. With four threads, or no pipeline, the difference was within the noise.
