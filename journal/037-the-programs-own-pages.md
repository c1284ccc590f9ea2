# 037 The program's own pages

Subject: memory. State: replaced in part by 047.

A linker script keeps cold code out of memory.

> **Replaced in part by [047](047-the-layout.md):** the script.

**Problem.** With 2 GB raw on eight nodes, the program and its libraries were resident ten times over, at 8 MB each: 0.04 of
a figure that stood at its goal of 1.60x. A node runs little of that code. But the system maps 64 KiB around each fault, and
what a node runs lay scattered among TLS, etcd's client, the benchmark and the rest.

**Tried.** A node's resident file pages after a second of load, of which 1.9 MB is the C libraries'. Builds were on a busy machine.

| | MB | a whole build |
|---|---|---|
| thin LTO, as it was | 8.0 | 66 s |
| cold libraries built for size | 8.2 | 50 s |
| that, with one codegen unit | 7.6 | 102 s |
| that, with fat LTO | 7.0 | 197 s |
| a linker script that sets cold code aside, and packed relocations | **6.1** | as it was |

The script was kept until [047](047-the-layout.md), which found that it saved little physical memory. It names crates and words, not functions, so a change of code can make it
less useful but never wrong. It works with lld and GNU ld, and is left out when flags might have chosen another linker.

That is 0.008 of the figure. These pages are shared and clean, so a machine that runs many nodes gains far less than the
sum says, and a server of 25 GB would not notice. It is small clusters that read truer.

**Wrong guesses.**

- That building for size would help. With less inlined, a node's calls are spread over more of the program.
- That fat LTO would pay in speed. Run side by side, 16 deep, fifteen times, thin LTO, one codegen unit and fat LTO took
  0.996, 1.010 and 0.995 of their mean CPU, each good to 0.01.
- That the program weighed 10 MB. It does when it has been copied with `cp`: the page cache then holds it in larger pieces,
  and maps them whole. That added 0.4 to 1.5 MB a process.

**Not done.** Linking statically would save most of the C libraries' share, but changes how names are resolved. A fixed
address would save 0.3 MB of relocated pages, and give up address randomisation. A node's heap is 3 MB while loading and
5 MB under constant rewrites, of which its buffers are 1 to 2.

**The loop and the read path** were profiled too, and left as they are. With reads alone a node took 0.83 of Redis's CPU
16 deep, and 0.88 without pipelining. It makes one read and one write for a request, as Redis does, and clocks are 1% to 2% of its
time. One waste was found: each page of a growing lane was read before it was written, and so took two faults. It now takes one.
