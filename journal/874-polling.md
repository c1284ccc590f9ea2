# 874 Polling instead of sleeping

Subject: speed. State: current.

`--busy-poll` takes a read from 90 µs to 34 and a write from 278 to 94, and is off because it burns a core.

**The problem.** At Kestrel's load a node sleeps before three requests in four. A wakeup costs about 12 µs and a cold cache, and a write pays for three in a row.

Six masters with a core each had 5,000 connections and 7,222 requests a second each, on a quiet machine with Zen 3 cores. Medians of three rounds, in µs. The run with polling was not alternated with the others.

||read p50|read p99|write p50|write p99|CPU a request|
|---|---|---|---|---|---|
|Valkey|82|1,165|88|1,140|39|
|sleeping|90|1,416|278|2,331|70|
|polling|34|142|94|353|184|

The tails of the sleeping servers are mostly the virtual machine's, whose idle cores are slow to wake.

**Why it is off.** Each node takes a whole core at any load. Where nodes share cores, as under `up` or in a container with a quota, that takes the time that they need to answer each other.

**Polling is not counted as work.** A controller never names a node as slow while it is short of CPU, so a node that reported its polling would be exempt for ever. The loop reads its thread's CPU clock before and after it polls, and takes the difference out of the clock that the node sees. `INFO cpu` still has it all.

|also tried, in an earlier study|result|
|---|---|
|Sleep 50 µs, to gather requests.|26% more CPU, since timers cost too.|
|Sleep 1 ms.|37% less CPU, and a median read of 739 µs.|
|Hold deltas for up to 1 ms.|2% to 7% less CPU, and a median write of 879 µs.|
|io_uring.|No gain at this load ([022](022-epoll-against-io-uring.md)).|
