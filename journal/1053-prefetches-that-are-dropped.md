# 1053 Prefetches that are dropped

Subject: speed. State: open.

A core drops the prefetches that it has no room for, so pages are now fetched one at a time; a pipelined `GET` takes a tenth less CPU, a `SET` the same, and the goal is still far.

**Problem.** In [951](951-the-owners-path-step-by-step.md) a request's pages were prefetched three requests ahead, and copying them still waited for memory.

## The cause

A small C program on a shared Zen 5 machine issued a burst of prefetches, waited, and timed the loads. Up to about 50 lines arrived. With 64 the loads took 190 ns, and with 128 they took 360.
Prefetches that miss the TLB were not dropped, but we have translated each address by then. A request has three or four pages of 16 lines.

|four pages for each request|ns|
|---|---|
|already in the cache: the roofline|928|
|no prefetching|1,910|
|one burst, as we did|1,493|
|one burst into the second-level cache|1,516|
|the burst twice|1,282|
|spread over the request|1,068|

The first run said that no prefetching helps at all. The compiler had removed the loop, since it did nothing but prefetch.

## In a cluster

The variants took turns within one cluster every 37 ms. Cells are CPU time over that of no change, 16 deep, and are good to about 0.015. *Five* is the suite's five nodes at 3+2, and *sixteen* is 16 nodes at 6+2.

|variant|`GET`, five|`SET`, five|77% reads, five|77% reads, sixteen|
|---|---|---|---|---|
|the burst twice|0.91||1.02||
|a queue, from which each read of a page fetches one more|0.91||1.00||
|the bucket's page fetched while the batch is located|0.95||0.98||
|**the last two together, which were taken**|**0.89**|1.00|1.02|**0.94**|
|those, and a write's first page of the lane, which was taken||0.99|||
|those, and the room for the owner's log record||0.98|||
|those, and a parity's prefetches issued twice||1.02|||
|a busy lane keeps its hot pages from the start of a tick, which was taken|0.97||1.02||
|links acknowledge 32 KB at their leisure|||1.03||
|idle sends at least 200 µs apart|||0.98||

The queue costs a `GET` up to 80 instructions, and a `SET` up to 230. The last row cost 2% to 4% without pipelines. On five nodes nothing moves the mix by more than the noise, and why it loses the reads' gain is not known.

## No short way for writes

Reads gained a fifth from [a way with no transaction](950-a-read-with-no-transaction.md). A write needs its transaction, since that makes the delta. In a profile, all the layers between the connection and the keyspace take about 5% of a `SET`.
So a second way could win 4% of a `SET` and 2% of the mix at the most, for a second copy of the rules on leases, notifications and tracking. It was not built.

## Where it stands

Separate clusters took turns with Valkey 9.1 on the shared Zen 5, 16 deep. Cells are requests a CPU second over Valkey's, one for each cluster.

|77% reads|before|now|wanted|the model of 951|
|---|---|---|---|---|
|16 nodes at 6+2|0.42, 0.47, 0.51|0.50, 0.52|0.8|0.99|
|five nodes at 3+2|0.41, 0.42, 0.45, 0.52|0.45, 0.46, 0.50|0.8||

**The goal is missed**, and we are twice the roofline's time. The gain is no more than two clusters of one program differ.

The kernel takes about 42% of the mix, and `sendto` alone 23%. The steps that 951 names under *Next* are still the large ones.
