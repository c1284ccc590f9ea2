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
