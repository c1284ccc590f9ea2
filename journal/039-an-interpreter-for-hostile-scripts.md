# 039 An interpreter for hostile scripts

Subject: security. State: current.

Have our own Lua interpreter, which charges for every step.

**Problem.** Scripts ran on Lua 5.1.5, with a hook and a wrapper around each C function known to be slow (009). An outside
attack got past that in a dozen ways: a crash in `unpack`, endless loops in `gsub`, `sort` and `remove`, `a<a` on long strings,
a quadratic compiler, colliding strings. Clients resend a request that kills its node, so one `EVAL_RO` lost 81,480 of 200,000
keys. Each hole could be wrapped, but nothing said when the last had been found.

**Tried.** Luau (through mlua 0.12.3, sandboxed, with its interrupt) and piccolo 0.3.3, the memory-safe Lua with fuel. Each had
25 ms and 32 MiB, in a release build at a load of 11. The harness is `trials/interpreters` at 213bb62.

| script | Luau | piccolo |
|---|---|---|
| a loop, caught or not | 25-26 ms | 25 ms |
| `unpack`, `remove` and `sort` of a sparse table | 0-1 ms | no such functions |
| `gsub` of a million `%0`; backtracking | 28 ms; 25 ms | no such functions |
| plain `find` of 1 MB in 2 MB | **killed after 10 s** | no such function |
| a set of 100 KB in a pattern | **8.5 s** | no such function |
| `x=a<b` on 2 MB strings, written out 10,000 times | **1.5 s** | 27 ms |
| `sort` of 3,000 such strings | **465 ms** | no such function |
| 64 KiB of `''or` | refused | **aborts the process** |
| `tostring(0.1+0.2)`, `tostring(1e15)` (Redis: `0.3`, `1e+15`) | `0.30000000000000004`, `1000000000000000` | the same as Luau |
| `tonumber`, `unpack`, `string.format` | work | absent |

- Luau is made not to crash, and it did not. But it looks at its interrupt only in loops and calls, so straight-line code is
  unbounded, and no wrapper can reach an operator. Its numbers would also change what scripts store.
- piccolo's fuel is the right idea, but it is Lua 5.4 with almost no library, and its compiler ended the process.
- rilua 0.1.27, a port of 5.1 to Rust, was read and not run: it has the same unkeyed hash, and over 100 lines with `unsafe`.
- Patching 5.1 was not built. It would mean owning its C, and would leave both the memory errors and the search for loops.

**Chosen: our own, in `crates/lua`.** Any of these would have needed a new library and changes to its core, which is most of an
interpreter. Ours is small because a script lives for 25 ms. It needs no collector, so weak tables, finalizers and pauses do
not exist. `lib.rs` lists the rules that close each class. It has no limit on time of its own, and charges the request's meter.

**What it gives.** `examples/attacks.rs` runs about 120 hostile scripts with a limit of 25 ms. At a load of 50, best of five, the
longest gap between two charges was 5.2 ms (one JSON string of 3.6 MB), and 64 KiB of `''or` compiled in 4 ms. A small purchase
by script (`commands/examples/pace.rs`, three pairs of runs on a busy machine) took 6.8, 10.6 and 9.9 µs before, and 6.6, 4.1
and 3.9 µs after. All seven attacks in `tests/real/scripts.rs` fail on the old interpreter.

**Is it Lua?** Random programs, and damaged ones, go to the reference 5.1 and to us: 100,000 of each agreed, in results and in
the text of errors. Getting there found two slips, `%#.0o` and the name of `t['x']` in an error. Once, 19 scripts from redlock,
redsync, rate-limiter-flexible, rate-limit-redis, redis_rate, limits, django-redis and redis-py were called 1,368 times on a
cluster and on Redis 7.0.15. With 50 ms of slack for times, one reply differed, in what was left of a 10 ms expiry.

**What it costs.** Keys come out of a table in the order in which they went in, and not in Redis's, which is the order of its
unkeyed hash. Tables are not freed until the end. A string may take 4 MiB. And the language is now ours to keep right.

**The cache.** An idle interpreter used to keep up to 8 MiB, counted as clients' buffers. On a 128 MiB node that is the whole
limit, and closing clients freed none of it, so every new one was closed too. Now only compiled scripts stay, counted by their
real size within a 128th of the memory, and they are no part of that sum.

**Wrong guesses.**

- That a linear step is a short one. With strings capped at 4 MiB, one `memmem` still took 15.8 ms, `tonumber` 13.6 ms and one
  test against a set 9.1 ms. Searches now go piece by piece, and numbers and sets may take 64 KiB.
- That freeing is too quick to count. Freeing a heap of small tables took up to 8 ms after the stop, and the fuzzer once saw
  such a turn take 52 ms. The meter now sets time aside for each block that a script holds.
- That an endless script is test enough of its charges. With the charge for comparing strings removed, that test took seven
  minutes to fail. Another now compares each operation's charge with its operands' size, and fails at once.
- That a good JSON library would do for `cjson.decode`. An independent comparison with Redis found that `serde_json` read 182 of
  2,000 ordinary doubles one unit in the last place off, and refused a raw tab, bytes that are not UTF-8, and `1e999`. Its
  `float_roundtrip` feature would have mended only the first. Our random programs had missed all this because the reference Lua
  has no `cjson`. `json_decode.rs` now follows cjson's grammar, and is compared with Redis down to the text of its errors.
  Encoding and decoding 3,000 small objects took 10.4 ms before and 7.0 ms after (medians of ten, at a load of 55).
