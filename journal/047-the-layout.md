# 047 The layout

Subject: code. State: current.

Divide the crates at the line between sans-IO and real I/O.

**Problem.** A review of `bcef162`, by a reader new to the code, found that the crates hid the design in three places.

- `cluster` was three things: the map that every process shares, the controller (4,300 lines), and English for operators.
  So `commands` and `node` depended on the failure detector and on placement in order to name a slot.
- The binary was one crate of 7,000 lines with five jobs and no library target.
- The tools lay among the product's crates, and torture was linked into the product, with Porcupine, a Redis client and a
  fault proxy. That was little code to load, but much to audit.

**Chosen.** [ARCHITECTURE.md](../ARCHITECTURE.md) has the result. Files moved whole, so that `git log --follow` finds their past.
The binary's own crate went from 7,000 lines to 600, of which most are `up`. Applied to that commit, the layout leaves 183 crates in the program where there
were 241, though eight of ours are new.

## Where the status goes

| option | |
|---|---|
| In `controller`, which builds it | A node builds one too, from its map, for when no controller answers. `commands` would depend on the controller again. |
| Figures in `cluster`, and sentences in whatever shows them | The sentences are fields of `status --json` and of `STRIPEWELL STATUS`, and `INFO` has one. With the terminal and the page, four crates would need them. |
| **A crate of its own** | Chosen. Its sentences are in `advice.rs` and `words.rs`, apart from the arithmetic. |

The controller still words its own reasons: why it refuses an order, and why it holds back. Nothing else knows them.

## How many crates the binary became

One for each job (`node-server`, `controller-server`, `operator`, `auth`), and two for what they share. One was
tried first. But `auth` needs clocks and logs, and the HTTP server limits strangers as every other port does, by way of `auth`. So
`runtime` lies below it and `monitoring` above. `up` stays with `main`, since it
runs that very program.

`up` still writes its children's flags as strings. They must be strings in the end: it prints a node's command for the user to
paste, and `measure` finds a node by its `--listen`. Typed arguments would need a second description of every flag, to turn
them back into words. Instead a test gives every flag that `up` can write to the parsers that read it.

Torture is now a second program, and cargo builds only a package's own programs for its tests. So either torture's tests had to
build `stripewell`, or the reverse. The tests of real processes build `torture`, which is the smaller, and so the program
under test is always the one that cargo has just built.

## The linker script

[037](037-the-programs-own-pages.md) kept a script that set cold code aside, for 1.9 MB of each node's resident size. It
named modules, so any renaming would have weakened it unnoticed. It was brought up to date with the new crates and measured again, with
`up` and `bench --phases load --keys 1830000`: eight nodes at 4+2 and 2.01 GB raw, on a busy machine. These are medians of three
runs, from `/proc/PID/status` and `smaps_rollup`. RSS counts a shared page in full in every process, and PSS divides it among them.

| | with the script and packed relocations | with neither |
|---|---|---|
| a node's RSS, MB | 396.5 | 397.8 |
| of which the program and its libraries | 5.74 | 7.13 |
| those pages in all ten processes, by RSS | 58.4 | 71.9 |
| the same, by PSS | 7.2 | 8.9 |
| memory over raw data, by RSS | 1.583x | 1.589x |
| the same, by PSS | 1.558x | 1.558x |

The script saved 1.4 MB of a node's RSS, and the machine 1.7 MB in all. The pages are clean, and the system can take them back.
So it improved the published figure and not the memory, and it is gone, with the build script that chose when to use it. The
figures in docs/results were measured with it, and would now read about 0.006 higher.

**Wrong guess.** That etcd's `protoc` needed the build script. It is fetched as a build dependency, but cargo downloads and
unpacks those even for a package that has no build script.

## What the changes since cost

`bcef162` was compared with `1739840`, which has this layout, the hardening, the new leases and returning nodes. They took turns on a quiet 32-core
machine, with the same `bench`: `up` with eight nodes at 4+2 on 16 cores, no state directories, 2.01 GB raw and Zipf keys. Faults came
at 22,000 requests a second a node. No answer was wrong or missing. Cells are medians, with the range of six clusters, or three for a fault.

| | `bcef162` | `1739840` |
|---|---|---|
| memory over raw data, loaded | 1.588x (1.585–1.590) | **1.613x** (1.610–1.615) |
| operations a server CPU second | 30.5k (28.2–32.0) | 28.4k (27.0–30.9) |
| the same, 16 deep | 123k (110–137) | 117k (110–127) |
| the longest read after `kill -9` | 63 ms (60–148) | 101 ms (74–107) |
| the longest write | 258 ms (249–328) | 111 ms (75–112) |
| the longest read after `SIGSTOP` | 838 ms (762–1,088) | 773 ms (736–809) |
| the longest write | 800 ms (784–1,010) | 786 ms (716–795) |

Memory grew by 0.025x, or 6 MB a node. The linker script explains 0.006 of that. Most of the rest is anonymous memory, since the
program's pages came to 82 MB in all at `c71ee14`. What holds it has not been found. At that commit, rewrites flat out peaked at 1.687x, 1.685x and 1.684x.

Operations a CPU second fell by 7% and 5% in the median. The ranges overlap, so a small cost is likely but not shown.
Writes come back sooner after a crash.
