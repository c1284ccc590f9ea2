# 044 A fuzzer of hostile requests

Subject: testing. State: current.

Fuzz with well-formed requests, and time every turn.

**Problem.** The older fuzzers send garbage, and the differential test sends modest requests. Every request that killed or evicted a
node was well-formed and large, and each had been found by hand. `cargo xtask hostile` looks for the next one.

## How it is built, and why

- **Four real nodes and a controller in one thread,** with a clock that runs by the CPU time of their turns. Real processes would
  show a long turn only as a slow reply, which a loaded machine gives too.
- **A process for each seed,** so that a segmentation fault or an endless loop in C is a finding like any other.
- **A grammar, and no coverage feedback.** A request of 100,000 words covers the same lines as one of three. libFuzzer was not tried.
- **Signatures are learnt.** Names and key positions come from `COMMAND`. Which arguments are numbers, and which options a command takes,
  is found by trying harmless ones. So a new command is attacked with no change here, but a new *option* must be added to one list.
- **Memory** is each node's share of a counting allocator, and may be an eighth of `--memory` plus 64 MiB. The growth of resident
  memory in one turn has the same limit, for code that calls `malloc` itself.

A seed fixes the requests, but not where the meter stops them. So a failure near a limit may not repeat on every replay.

## Does it find what was found by hand?

At bcef162, each of seeds 0 to 9 failed, in 5 s in all. A seed ends at its first failure, so common bugs hid rare ones, and these
needed `--only`, a higher `--max-turn-ms`, or the change in brackets:

| found | how it showed |
|---|---|
| `KEYS`, `SCAN MATCH` and `CONFIG GET` with long patterns; `MULTI` of many cheap commands | turns of 0.3 s and up |
| `EXISTS k k k ...` | 4,140 MiB held |
| colliding `ARGV` and JSON | 69 of the first 77 failures among scripts |
| many `SCRIPT LOAD`s | the next client was disconnected |
| `table.remove`, `foreachi` and `sort` on sparse tables (only cheap scripts) | a turn that did not end |
| a returned weak table (likewise) | a reply that never became whole |
| `unpack(t, -1e6)` (only `unpack`, in a release build) | `SIGSEGV` in 4 seeds of 4 |
| not known before: `HRANDFIELD key -1000000` in a script; thousands of clients with watches | turns of over 1 s, and of 0.5 s |

## What it found in the new code

- Closed clients' queues were dropped a little at a time and no longer counted, so a crowd took a node of 128 MiB to 80 MiB of them.
- **Freeing is work too.** After a request had used its 25 ms, dropping a queue of 170,000 commands, or a script's small tables, took the
  turn to 41 to 46 ms. A queue now keeps its words in chunks of 64 KiB, and a script's time is shortened by 100 ns for each block that it
  holds. Of 48 seeds, five had a turn of over 40 ms before, and none had one of over 34 ms after.

Then 853 seeds passed, in two runs of 5 and 8 minutes on six cores of a loaded machine.

## Wrong guesses

- That any sparse table would do for the `unpack` crash. The first two generators never reached it: Lua's length came near 2^31 only
  when the table's array had exactly 4,094 slots, and both insertion and a plain constructor round that up. Without a known bug to aim
  at, nothing would have shown that this part of the grammar was harmless.
- That a turn of 50 ms in `munmap` was the node's. The node held under 96 MiB. Its `free` had trimmed the heap of the fuzzer's own
  sockets, which are now given back between turns.
