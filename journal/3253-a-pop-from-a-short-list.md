# 3253 A pop from a short list

Subject: speed. State: current.

A pop from the front of a packed list frees the start of its record, and moves nothing.

**Problem.** A push and a pop on lists of 20 elements of 40 B had 0.07 of Valkey's rate, and sent 3,000 B to each parity. There were three causes:

1. The logs' room, which is [3250](3250-logs-that-shrank-at-every-turn.md).
2. A pop moved all the other elements to the record's start, and so sent 850 B.
3. Each list leaves a hole of one element, which is a twentieth of the lane. A cluster at 3+2 has no surplus, so writes pay for compaction from a 26th on ([110](110-writes-pay-for-holes.md)). That is the bound on memory, and stays.

A record is found by its end. So a pop now rewrites only the trailer, with no change of format. [2753](2753-every-family-of-commands.md) had proposed a gap at the front, which would have needed one.
The price is that the next push at the back cannot grow into the hole, and must move the record.

**By itself** it takes the bytes on the network for a push and a pop from 6,870 to 4,050, for both parities together. Over loopback the CPU time stayed at 39 µs, in five alternating rounds on a busy machine.
It is kept for the bytes, and for queues that are drained, where no push follows.
