# A rebuild's CPU beside its floor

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

- TLS took 64 KiB at a time, and a span with its header is a little more. So 2.6 GiB took some 60,000 writes, of which a third were such tails. A link to a peer now takes 512 KiB.
- Decrypted bytes are no longer zeroed before they are copied.

| not kept, or not built | would save | why not |
|---|---|---|
| The unbuffered interface of rustls | Nothing | It saves a copy of what is received, and adds one of what is sent. |
| AES-128 rather than AES-256 | Under 2% | It was tried, and is in the profile above. It takes 0.11 s a GiB against 0.125 s, which is too little to change a cipher for. |
| A record layer of our own, in place | About 6% | It would be our own cryptographic code, with its own changes of keys. |
| No checksum of frames within TLS, or none of pages in the survey | 3%, and 2.5% | Each finds damage to memory that nothing else would. |
