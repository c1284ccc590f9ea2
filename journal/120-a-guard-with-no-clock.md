# 120 A guard with no clock

Subject: testing. State: current.

CI counts a request's instructions, allocations and packets.

**Problem.** Between `bcef162` and `75b45f2`, operations a CPU second fell from 0.77 of Redis's to 0.73, and from 0.65 to 0.57 at a depth of 16.
Nobody saw it. There were 296 commits, each was timed against its parent, and noise hides a tenth. CI checked only that a few commands allocate nothing.

| option | for | against |
|---|---|---|
| Time a cluster in CI | It is what users feel. | Single rounds stray by up to a half on a shared machine. It would fail by chance, or see nothing. |
| The processor's counters | Fast, and they see cache misses. | Many virtual machines have none. The kernels that are chosen differ by processor, and so do the counts. |
| **Callgrind, on sans-IO nodes** | Two runs on a loaded machine agreed in every digit. Valgrind shows the same processor wherever there is AVX2. | Half a minute. It sees no cache miss, and nothing of the kernel. |

**Choice.** `cargo xtask counts` runs eight real nodes in one thread, on a clock that requests move, and checks every answer.
It counts instructions at the owner and at a parity, allocations, packets and bytes between nodes, in the release profile.
Packets and bytes stand in for the kernel's share. `cargo xtask test` fails when a count is over 1% from its pin in `tools/counts/pinned.txt`.

- **A fall fails too.** Otherwise a gain would leave slack, in which later losses could hide.
- **Another platform.** Instructions depend on the compilers, the C library and the instruction set, which the pins name. Where those differ, the guard
  builds the commit that last pinned them, and compares with what that counts on the same machine. A tolerance wide enough for every platform would have seen nothing.

At `75b45f2`, a request took these instructions:

| at the owner + at each parity | unpipelined | 16 deep |
|---|---|---|
| GET | 9,104 | 6,339 |
| SET EX | 38,021 + 10,699 | 28,917 + 7,396 |
| EXPIRE | 26,592 + 7,170 | 17,902 + 3,966 |
| GET compressed | 15,873 | 13,099 |
| SET EX compressed | 60,682 + 9,620 | 51,428 + 6,286 |
| HGET | 9,369 | 6,594 |
| HSET | 38,541 + 10,049 | 29,598 + 6,724 |

**A wrong guess.** State directories had been judged by CPU time at a light load, where waking up dominates. They read as 0.4% there, and cost 16% at saturation.
