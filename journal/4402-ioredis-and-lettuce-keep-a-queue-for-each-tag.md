# 4402 ioredis and Lettuce keep a queue for each tag, and wake only what waits

Subject: clients. State: current.

Both senders had one backlog, which they sorted and visited whenever anything ended. That was quadratic, and ioredis's knew nothing of tries in flight.

## The rule

A request is sent right behind the one before it, on the same connection, or once that has ended. After a failed try, its queue sends nothing until all its tries are back. A request that must wait is noted at the request that it waits for.

## The options for a command with no key

ioredis cannot tell its callers apart.

|a barrier holds up|verdict|
|---|---|
|the whole client|One `SCAN` behind a slot in trouble stalls every other slot for up to 30 s.|
|**the calls with no `await` between them**|Chosen. Only a flush, which is rare and destroys, holds up the whole client.|

For the same reason, scripts of different tags keep their order only at a gateway, where the library's own requests have one. A call that blocks never flies behind a write of its tag: if that write were refused, each would wait for the other.

## What it costs

A write of ioredis that is refused, while a later write of its tag runs, now gets `TRYAGAIN:` even if another caller made the later one. It used to be sent again in silence.

## Deep pipelines in every package

These are the seconds that 40,000 `SET`s of different keys took through a gateway, as the best of three. The client shared three busy cores with the gateway and three nodes, so the times include the servers' work for tickets.

|library|by itself|package of 0.4.0|package now|
|---|---|---|---|
|go-redis|0.27|0.43|0.34|
|valkey-go|0.25|0.46|0.34|
|Jedis|0.37|0.57|0.74|
|asyncio|0.77|1.24|1.67|
|Lettuce|0.71|1.60|1.68|
|redis-py|0.56|1.50|1.76|
|ioredis|0.43|1.40|1.54|

The time is in proportion to the depth now, but the last four miss the aim of twice the library's time. ioredis took 1.82 s until the tries of one turn left in one system call. What is left there is mostly garbage collection. In Python it is spread over the two more words of each command and the objects of each call.
