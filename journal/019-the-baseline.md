# 019 The baseline

Subject: testing. State: current.

Compare speed with one fixed commit, `8b8ce71`.

**Problem.** A later claim of speed needs a fixed point that anyone can build and measure again. The baseline is
commit `8b8ce712c10b96c95380d4bd238f9204d24e76d8`: the whole system running end to end.
`cargo xtask measure speed --baseline 8b8ce71` builds it and measures it in turn with the checkout.

**It is for measuring only.** It has the bug of `journal/020` by which a plain drain can corrupt a lane. Keep no data in it.

**Method.** A second 32-core virtual machine (AMD EPYC, Linux 6.18) ran nothing else. The baseline and `3a66706` took
turns, three times, each with this command in its own checkout:

    cargo xtask measure speed/unpipelined speed/pipelined speed/latency --runs 1 --only stripewell --only redis

That is eight nodes at 4+2 beside eight masters of Debian's Redis 7.0.15 with no replicas, for 4 s a run. The load
generator is the same in both commits. Every run is shown, in order, beside the Redis run that followed it.

| | commit | Stripewell | Redis | median ratio | goal |
|---|---|---|---|---|---|
| Operations per server CPU second, no pipelining | `8b8ce71` | 30,548; 29,248; 27,215 | 41,009; 39,120; 38,788 | 0.74x | at least 1x |
| | `3a66706` | 28,867; 29,318; 30,140 | 42,283; 39,069; 38,561 | 0.75x | |
| The same, 16 deep | `8b8ce71` | 137,204; 107,066; 106,081 | 285,893; 266,799; 258,703 | 0.41x | at least 1x |
| | `3a66706` | 131,491; 111,082; 119,729 | 273,919; 284,355; 255,185 | 0.47x | |
| Read p99 in µs, at 22,000 a second a node | `8b8ce71` | 623; 881; 1,270 | 340; 307; 356 | 2.9x | at most 1.25x |
| | `3a66706` | 688; 465; 590 | 385; 336; 348 | 1.7x | |
| Write p99 in µs, at the same rate | `8b8ce71` | 1,688; 2,392; 3,654 | 367; 322; 381 | 7.4x | at most 3x |
| | `3a66706` | 3,637; 2,089; 2,114 | 393; 356; 369 | 5.9x | |

**Memory** over raw data, with 2 GB loaded, was 1.59x, against 1.24x for Redis and 3.73x for three copies of Redis. That
was one run, on a commit just before the tag.

**Failover.** With 1 GB and 22,000 requests a second a node, a killed node's keys could all be read again after 0.55, 0.33
and 0.35 s, and written after 0.82, 0.64 and 0.67 s. The rebuild took over 3 s. That was on the first machine.

**What it shows.** Both commits miss all four goals for speed, in every run. The later one's median read p99 is a third
lower, and is its only median outside the baseline's range, though one of its three runs is inside. These runs show no gain
in operations per CPU second or in write p99: the baseline alone varies by 29% when pipelined, and twofold in p99.
`journal/022` and `journal/023` tell where the CPU goes, and what was tried against it.
