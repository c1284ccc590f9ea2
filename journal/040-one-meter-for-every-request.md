# 040 One meter for every request

Subject: security. State: current.

One limit on CPU time and bytes covers every request.

**Problem.** A node has one thread, and one that is silent for half a second is evicted. Only scripts and `EXEC` had a limit on
time, each its own, and bytes were counted wherever someone had thought of it. `KEYS *`, a long `CONFIG GET` or a `MULTI` of
`COMMAND LIST` could each evict a node, and a client that resent the request would evict the next owner too.

**How it was measured.** A release build logged the thread's CPU time for each turn of the loop. It ran as four nodes at 2+2 in
a virtual machine whose 32 cores had a load of 20 to 77 from other work, so single figures are good to a factor of two.

| longest turn, in ms | before | after | answer now |
|---|---|---|---|
| `KEYS *`, 490,000 keys | 972 | 6 | every key |
| `CLUSTER COUNTKEYSINSLOT` (396,000 keys before, 490,000 after) | 682 | under 5 | the count |
| `CONFIG GET`, 16,000 patterns | 2,024 | 27 | the limit |
| `MULTI` of 5,000 `COMMAND LIST FILTERBY` | 4,092 | 26 | the limit |
| `MULTI` of 100,000 `INFO` | 396 | 33 | the limit |
| `EXISTS` of one 1 MiB value, 90,000 times | 219, and 300 MiB more memory | 14, and none | 90000 |
| `DEL` of 99,000 keys | 144 | 26 | the limit |
| `LCS` of 5,700 bytes each | 147 | 26 | the limit |
| 200,000 unknown commands of two bytes | 65 | 9 | their errors |
| `MSET` of 20,000 keys | 21 | 23 | `OK` |

## What was chosen

- **Time is measured, not estimated.** A budget of counted steps would be the same on every machine, but it is only as good as
  its worst estimate, and every hole above was a cost that nobody had estimated. So a charge only decides when the clock is next
  read, and the clock is read anyway between any two commands of an `EXEC` or a script.
- **The thread's CPU clock**, so that a pause fails no request. It is a system call, so it is read at most twice a millisecond
  for a baseline, and again only when the stopwatch says that the limit may have passed.
- **No way round it.** A command's code is private to its `Handler`, keys are reached through one method, and the reply's
  writer drops what is over the limit. A command has at most 100,000 words, so a plain loop over them needs no charge.
- **`EXEC` runs its node commands first**, and can undo them. They used to follow the commit, when it was too late to fail.
- **Sweeps yield.** `KEYS` gathered a sorted set, to drop the keys that a scan shows twice after buckets merge, and encoding that
  set could not yield. A scan now shows no key twice, so the reply is encoded as it is found.

Pipelined requests cost the same as before: 1,083 and 1,213 ns of the node's time for a `SET` against 1,095 and 1,242, and 701 and
754 for a `GET` against 694 and 733.

## What went wrong on the way

**A commit cannot be stopped, and was dearer than guessed.** With 0.5 ns set aside for each changed byte, an `MSET` of 12 MiB
passed the meter and took a turn of 134 ms, and 75 ms at a parity. The same request again took 59 and 15. The difference is the
first touch of fresh memory. For the same reason, 8 MiB was refused once and then accepted. Setting more time aside would have
refused an `MSET` of 2,000 values of 4 KiB, which must work. So a request may change 9 MiB, and a large write that runs out of time
has three more attempts, which find their memory ready. An `MSET` of 49,000 small keys then took 45 ms, so 150 ns is set aside for
each key that is noted too, beside 150 ns for each page.

**The CPU clock is not always fair.** Under load, the fuzzer saw turns of 72 to 81 ms, one after a `MULTI` of eleven `SETNX`, and the
same seeds then passed in 13 to 31. We take it that the hypervisor's pauses count as the thread's time. So a request that finds
10 ms between two readings also gets further attempts.

**Closed clients.** Dropping 10,000 watches takes milliseconds, and hundreds of clients can close in one turn, so that is spread
over turns. The fuzzer at once found that thousands of clients in `MULTI` could then be closed faster than they were dropped:
80 MiB on a node of 128. No request now runs until they are gone.

**Turns had other parts.** Two slices could each end in a slow request, since only an overrun of 50 ms stopped the second: it is
now 4 ms. Writing replies had no slice, and took 78 ms for 2,000 clients that each asked for 1 MiB.

## Writers that wait

Writes of 100 KB to one lane, in three runs of each. The machine's load changed between rows, so compare within a row.

| | 8 writers, a second | 512 writers, a second | `TRYAGAIN` in 3 s | fewest and most for one writer |
|---|---|---|---|---|
| each runs at every wake | 3,255 to 3,788 | 792 to 830 | 402 to 426 | 1 and 23 |
| one that met congestion does not run until it is over | 3,112 to 3,557 | 2,643 to 2,680 | 76 to 166 | 2 and 80 |
| a new write also joins the queue without running, and the oldest goes first | 4,261 to 6,592 | 2,936 to 4,724 | 0 | within one of each other |

The second was fast but unfair: an acknowledgement and the same client's next write arrived in one turn, ahead of all who waited.
The third costs the node about 230 µs a write, against 157 with 8 writers and 970 before. The rest is not the queue's. A `SET ... XX` of
100 KB on a missing key never writes or waits, and it too costs 21 µs with 8 clients and 63 with 512, against 80 and 150 for a real write. Three quarters
of that rise is in the kernel, with four more page faults a request. We take it that 512 requests in flight, 50 MB, have left the caches.

## What an independent attack found

Times are medians of ten requests to a release build, at a load of 55.

**A library's work was outside the meter.** `rustc_apfloat` reads a decimal by bitwise long division, at a precision that doubles
until the rounding is certain. An `INCRBYFLOAT` of 5,100 digits, almost halfway between two floats, took 53 ms and read no clock. A
charge alone would not have helped, since the call cannot be interrupted. One exact division of big integers now gives the leading
bits, and the library only rounds them: 0.44 ms. Parsing and printing are charged as well.

**The limit on bytes counted traffic.** Each access was charged its whole value, so at `--memory 128MiB` a transaction of twenty
`HINCRBY` on one hash of 100 KB was refused, though it held almost nothing. The limit now applies only to what a request holds: its
delta, its reply and its scratch space. Time bounds the traffic. A script of 2,000 `HSET`s into one hash ran out of time too, since
each scanned the hash twice and called `memcmp` for every field of the same length. It now takes 14.5 ms, against Redis's 4 to 5.

That was not enough. At a load of 130, a script of 1,000 `HSET`s of 100 B took 19 to 24 ms and sometimes ran out of time, since each
built a copy of the whole hash and compared it with the lane. Setting one field now splices the record in place, which leaves the
same bytes: 5.4 to 5.7 ms under the same load. The 2,000 tiny fields still take 14 ms, nearly all of it presumably in the scan.

**A reply's buffer doubled.** Growing it can copy 32 MiB into fresh memory between two readings of the clock. We could not make
that pass 50 ms here: the longest of 18 turns of `HRANDFIELD k -2147483648 WITHVALUES` was 29 ms, presumably because glibc remaps
large blocks. So as not to depend on the allocator, a buffer of 4 MiB now reserves its whole limit at once, and gives the unused
part back when the reply ends. That release adds up to 4 ms to a refused request's turn. Refusing impossible counts in `HRANDFIELD`
was tried first, and dropped: it mends one case of one command.

## What a second attack found

These figures are from the same machine, at a load of 15 to 68. The later builds were optimised test builds, and the first a release build.

**Sweeps outlived their clients.** 500 connections each sent one slow `KEYS` and closed, which left the node hours of work. A closed
connection cannot be told from a half-closed one without writing to it, and a sweep has nothing to write until its end. So a sweep may go
on for 3 s after a hangup. Every other request is short, and its reply meets the reset.

**Taking turns is not fair.** Behind 300 connections with scripts of 25 ms, a `PING` waited 11 s. Connections now share the thread by
weighted fair queueing, and the longest waits were 90 ms for a `PING` on a new connection, 136 for a `SET` and 42 for a short script.

- A connection's history is not enough, since 300 new ones have none. So a request's cost is also predicted from its command.
- The queue is used only while requests are left over from turn to turn, and `Fast` commands skip the prediction.
- The first version charged by the stopwatch, and a short script once waited 4.3 s. We take it that a preemption was charged to it, since
  every millisecond counts 300 times. Long runs are now charged by the CPU clock.

**One client's buffers stopped all pipelines.** While the buffers were over their limit, each connection had one request in flight. Five idle
ones with half-sent requests took another's `SET`s from 215,000 a second to 10,000. Each now keeps an even share of a quarter of the limit.

**Overwrites took full nodes past `--memory`.** We blamed the unsaved deltas, whose bound is for each lane. Most of it was the links' buffers,
two for each peer, which kept the size of their longest frame for a second. The rest was the heap's fragmentation.

| peak MiB of full nodes of 128 MiB, 1 MB values | 12 nodes | 20 nodes | longest turn after 2 million watches are dropped |
|---|---|---|---|
| before, with `malloc_trim` once a second | 135 to 152 | 153 to 175 | 41 to 77 ms |
| links shrunk as soon as their sum is over its share | 118 to 126 | 120 to 135 | 43 to 70 |
| and glibc mapping every block over 256 KiB | | 116 to 123 | |
| and mimalloc instead, purging after 10 ms | | 139 to 151 | 12 to 19, but the memory stayed |
| and mimalloc, purging at once (chosen) | 104 to 121 | 110 to 124 | 16 to 24 |

`malloc_trim` cannot be divided, and on another thread it would hold the lock that the loop needs, so we did not try that. With mimalloc there
is nothing to trim. Pipelined `SET`, `GET` and `EVAL` and writes of 100 KB cost the same within the noise, and an idle node takes 1 MiB more.
The price is that a large buffer is always fresh memory, which at first took the owner's median turn for a write of 8 MiB from 33 ms to 40.
A large delta now moves into the unsaved log without a copy, and that turn takes 31.

**A parity took a large delta in one turn.** It now faults the pages in over several, and its longest turn for 8 MiB went from 17 ms to 14
(from 4,080 page faults to 2,430). Reading peers has a slice of 8 ms, since many can finish a large delta at once.

## What a third attack found

These figures are from optimised test builds on the same machine, at a load of 50 to 85, and each is from one run of 4 to 8 s.

**A state directory tripled the cost of a large write.** An owner copied the delta into the log, and again into the checkpoint that it set off.
A parity did the same after an undo record, for every delta that had arrived, in one turn. Scripts that each change the same amount:

| longest turn in ms (and turns over 50) | 5 nodes at 2+2, 15 clients | 9 nodes at 6+2, two stripes, 27 clients |
|---|---|---|
| 8 MB | 132 (75) | |
| 4 MB | 82 (48) | |
| 3 MB | 39 (0) | 37 (0) |
| and parities apply 512 KiB and one more delta in a turn, never after a slow request | 35 (0) | 51 (1) |
| and no checkpoint unless it cuts the log to a third, and the log is mapped in one call (chosen) | 31 (0) | 42 (0) |

The machine's speed changed between rows by more than some of these steps did, so the last three rows do not rank them. The limit did the
most: a request may now change 3 MiB, the least that always rewrites the longest value, and the `MSET` of 2,000 values of 4 KiB that
once set it at 9 must be split. The other steps stay because a limit on one request does not bound how many deltas meet in a turn. We had guessed that
the budget would be enough, but a parity's checkpoint copied the unsaved deltas of all six owners. A commit now has 2 ms set aside for each MiB.
Without a state directory, the first column's longest turn is 31 ms too.

**Any prediction can be made wrong.** `MGET` has the `Fast` flag, so 200 new connections that each named a value of 1 MiB 100 times all
skipped the fair queue, and a `GET` waited 5.5 s. Taking the flag away would have mended one command, and two cheap scripts before a costly one fool the
prediction as well. So a request that skips the queue now runs on trial, and is rolled back and queued after half a millisecond. Woken connections
also get as much time as the fair queue last took, where they had one slice for each costly request.

The median wait was then 8 ms, but one `GET` still took 5.5 s. A request that had waited for a lease was exempt from the queue, so a
lapse of the lease, which a test then caused on purpose, let the whole crowd through. Those run on trial too, and the longest wait was 40 ms. Requests that wait for pages or
for followers are still exempt, since they would lose their deadline or their place among the writers.

**A hangup can hide behind input.** The node stops reading at 256 KiB, so it never saw the close of a client that had padded its `KEYS`. Reading
further only moves the bound, and a closed socket with unsent data still answers keepalives. So a sweep with a full buffer behind it now ends after the same 3 s.

**A client chose the depth of a recursion.** Each emptying of a lane boxed the former free map with its undo log inside the new one, so a
transaction of 14,000 `RENAME`s took 912 KiB of stack to drop. The log is now flat.

The fuzzer had used neither the product's allocator nor a state directory. It now has the first always, and the second in a third of its seeds.

## What is left

- A parity's checkpoint is not divided. While all of a stripe's owners write as much as they may, one now and then copies a delta of each.
- Nothing bounds the sum that many owners send to one parity. That would take a credit from each follower before a large commit, and so a
  round trip more, and a way to take credit back from a node that has stopped.

**The budget for applying deltas had a price in memory.** Peers are always read, so what a parity puts off waits in its memory, and full nodes of 128 MiB peaked at 131 to 146 MiB, against
115 to 119 before. Once a 64th of `--memory` is waiting, it is now all applied at once. They then peaked at 117.
