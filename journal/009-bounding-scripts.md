# 009 Bounding scripts

Subject: security. State: replaced by 039.

Bound C's Lua with hooks and wrappers.

> **Replaced by [039](039-an-interpreter-for-hostile-scripts.md).** Wrapping C's functions one by one did not hold.

**Problem.** A node is one thread, and half a second of silence gets it evicted. Redis lets a script run and offers
`SCRIPT KILL` only until it writes. We can do better, since any transaction can be rolled back: a script over its
bounds simply never happened. The same unwinding serves an absent page, so `pcall` must catch neither.

**Counting instructions is not enough**, as one instruction can call C. Time until stopped, from `examples/pace.rs`, in
a release build (where panics abort) on a machine at a load of 50-70:

| script | stopped by | after |
|---|---|---|
| an empty loop | 5 million steps | 38-43 ms |
| a string that doubles | 32 MiB | 22-32 ms |
| `find('.-.-.-.-.-b')` on 1,000 bytes | steps | 28-39 ms |
| `upper` of 4 MB in a loop, a check every 50 instructions | the stopwatch | 487 ms |
| the same, paying a step a byte | steps | 30 ms |
| joining, quoting or adding 4 MB strings, a check every 25 | the stopwatch | 145, 204 and 304 ms |

- Lua's pattern matcher backtracks and recurses without bound. A bound from the pattern's shape alone would refuse
  ordinary patterns, so each match is rehearsed in Rust, counting steps. A property test holds the two together.
- The stopwatch (100 ms) is only a backstop. It forgives the longest gap between two checks, so that a paused
  process fails no script. The simulator's stopwatch stands still.
- The last row is the weak spot: with longer strings, a hostile client that has the password can still stall a node
  for long enough to be evicted. That costs a rebuild, never an answer.

**A wrong turn.** The handler that adds a line number to an error raised the halt again, and Lua 5.1 calls a handler
for its own errors, 200 deep, each with a traceback. Every answer was right, so no test saw it; the simulator's profile
did. A halt cost over 1 ms, and now about 15 µs. A test counts its allocations.
