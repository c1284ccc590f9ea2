# 140 A rebuild's CPU beside its floor

Subject: rebuilding. State: current.

The benchmark measures the floor too; larger writes through TLS.

**Problem.** A GiB rebuilt at 6+2 cost 20 CPU seconds on virtual machines, where a small program that only sent, added and stored the bytes took 6.5 to 9. The goal is 1.5 times the floor.

`cargo xtask measure recovery/cpu` now runs as deployed, with state directories and encrypted links, and measures the floor just before: two threads that encrypt six GiB, send them over loopback, add them up, and write one to a tmpfs.

Shares of the survivors' samples, with ten nodes of 0.4 GiB and no clients:

| | before | after |
|---|---|---|
| the kernel: writing to sockets | 20% | 16% |
| the kernel: reading them, and waiting | 11% | 10% |
| the kernel: the lanes' fresh pages | 12% | 11% |
| AES-GCM | 17% | 17% |
| copies, of which the first, from cold memory, is two fifths | 11% | 13% |
| the allocator, and the faults of buffers that it had given back | 6% | 8% |
| the survey of the free map, with its checksums | 4% | 4% |
| checksums of frames | 3% | 3% |
| the code's arithmetic | 4% | 4% |

**What was kept.**

- TLS took 64 KiB at a time, and a span with its header is a little more. So 2.6 GiB took some 60,000 writes, of which up to a third were such tails. A link to a peer now takes 512 KiB.
- Decrypted bytes are no longer zeroed before they are copied.
- A decoded page is copied into its lane, where the page was zeroed and then added to.

| not kept, or not built | would save | why not |
|---|---|---|
| The unbuffered interface of rustls | Nothing | It saves a copy of what is received, and adds one of what is sent. |
| AES-128 rather than AES-256 | Under 2% | It was tried, and is in the profile above. It takes 0.11 s a GiB against 0.125 s, which is too little to change a cipher for. |
| No call to populate pages that the other thread has faulted in | 2% by the profile | Eight runs side by side gave 9.2 s against 9.6 s, and ranged from 8.5 to 11.7 s. If that thread falls behind, each page takes a fault. |
| A pool of buffers for spans | Under 2% | An allocator that gave nothing back for a second, which bounds the gain, gave 9.4 s. |
| Writes of 160 KiB rather than 512 | Nothing | 9.7 s. |
| A record layer of our own, in place | About 6% | It would be our own cryptographic code, with its own changes of keys. |
| No checksum of frames within TLS, or none of pages in the survey | 3%, and 2.5% | Each finds damage to memory that nothing else would. |

**Result.** Old and new clusters, the new also with [one window](136-one-window-steered-by-delay.md), rebuilt at the same moment on a busy machine, ten times. The new took less CPU each time, by 0.4% to 7%: a mean of 10.5 s a GiB against 11.0 s.
The floor there was 4.9 to 6.3 s, and the benchmark gave 2.2, 1.5 and 1.7 times the floor. So the goal is **missed**. What remains above the floor is many steps of 1% to 5% each.

**Wrong guess.** That the copies within TLS were most of the copying. The largest is the first, which waits for cold memory, and the floor has that too.

## Goal and result

`cargo xtask measure recovery/cpu --node-gib 2` at `ffe3a8f`, on a quiet machine ([results/recovery.md](results/recovery.md)):

| run | CPU seconds a GiB | the floor | over the floor | the goal of 1.5 |
|---|---|---|---|---|
| 1 | 22.1 | 7.4 | 3.0 | **missed** |
| 2 | 19.4 | 5.9 | 3.3 | **missed** |
| 3 | 16.2 | 6.3 | 2.6 | **missed** |

That is worse than the figures above, and no better than the problem's. The machine and its kernel differ (Linux 6.18, against 7.3), and the cause was not looked for.
`75b45f2` took turns with it, but gave no figure: its runs ended with "missing field `bound`", so the tool can no longer read all that it prints.
