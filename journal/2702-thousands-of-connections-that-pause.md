# 2702 Thousands of connections that pause

Subject: speed. State: open.

With 4,900 connections that do not pipeline, a node has 0.93 of Valkey's requests a CPU second, and the kernel has three quarters of the owner's time.

The goal was 1.2, or 1.05 at least, with a write's median and p99 within twice Valkey's. **Only the p99 is met.**
These are four masters at 6+2 with 77% reads, on a quiet machine with 32 cores of Zen 3.

|flat out|µs a request|of Valkey's rate|
|---|---|---|
|Valkey 9.1|20.7, with 5.2 in user space|1|
|before [2700](2700-a-flatter-write.md)|22.9|0.91|
|after it|22.4, with 6.2 in user space and 1.3 at the parities|0.93|
|and without the watch on paths||0.92|

No function in user space has more than 1.7% of the owner's time. To reach 1.05, 2.7 of the 6.2 µs in user space would have to go. A bare server that only passes writes to two peers reaches 1.28.

|7,222 requests a second at each master|a read's median, µs|a write's median|its p99|CPU µs a request|
|---|---|---|---|---|
|Valkey|80|84|3,519|36.5|
|Stripewell|82|234|3,921|66|
|an owner polls for 150 µs while it awaits its parities||214|3,837|the same|
|every node polls for 150 µs before it sleeps||165|4,663|137|

A write that comes alone wakes the owner, two parities, and the owner again, where Valkey wakes once. Polling in place of those sleeps just meets the goal for the median, for twice the CPU, so it was not kept. `studies/2702-polling.patch` has it.

`Dataset::Crowd` in `tools/counts` counts this shape: 4,000 connections, each of which sends one request and pauses for over a second. A request takes 15,200 instructions at its owner and 2,600 at each parity, with two allocations.
