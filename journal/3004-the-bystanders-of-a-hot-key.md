# 3004 The bystanders of a hot key

Subject: overload. State: current.

The line for a hot key now forms before any bystander has come, and fronts take a crowd of readers off the node.

## The line from the start

[The line](2651-a-line-for-the-hot-key.md) formed only once some request had been for another key, since it had cost a lone hot key 4 to 16% of its peak. So the first bystanders waited for a whole round of the crowd: 136 to 407 ms in the simulator. With fronts, a crowd of readers no longer stays at its owner, so that peak matters less, and I deleted the condition.

I expected to pay those 4 to 16%, and could not find them. These are the node's µs for a request on one key with no bystander and no fronts, in three alternating runs on a busy machine.

|load|with the condition|without|
|---|---|---|
|`GET`, 2,000 connections|16.2, 14.1, 15.3|14.4, 12.3, 11.8|
|`GET`, 32 deep|1.27, 0.86, 1.04|1.09, 0.86, 1.07|
|`INCR`, 32 deep|2.91, 2.86, 2.47|3.06, 2.55, 2.45|

Fronts do not make the line needless. It covers the time until clients have moved, keys that are mostly written, clients that follow no redirection, and the fronts' own bystanders.

## What a front and an owner pay

One front and the owner each had a core, in a build without LTO, on a busy virtual machine. Values have 1,000 bytes, and counters a few. The figures are single runs, in µs of CPU for each request of a client.

|load at the front|requests a second|front|owner|
|---|---|---|---|
|`GET`, 500 connections|45,500|21.2|1.95|
|`GET`, 16 deep|485,000 to 574,000|1.3 to 1.6|0.22 to 0.31|
|`INCR`, 500 connections|32,000 to 39,000|17 to 22|8.2 to 9.1|
|2.4% `INCR`, 16 deep, each read sent|382,000|2.2|0.88|
|the same, with a batch's repeated reads sent once|495,000|1.6|0.56|

The owner's part of a read is a fixed cost for each packet, and so falls as the crowd grows. A seventh of its part of a write is making and dropping the connection with no socket. The rest is spread thin.

**The model of an event**, at 2 million reads and 50,000 writes a second that are not pipelined: 128 fronts take 16,000 requests each, or a third of a core. They send the owner 32,000 packets a second at most. At 15 µs each that is 0.5 cores, and the writes take 0.4 more. So the owner is nearly full, and its other keys wait for up to one round of the fronts, 4 ms. To go further, the owner would keep one connection for each front and user, or the fronts would form a tree.

## What the bystanders get

The owner had one core, seven other nodes shared two, and the crowd of 5,000 connections had one. The machine was busy, and each row is one run of 5 s with the crowd's sudden start. The bystanders use other keys of the hot slot, or the other nodes.

|crowd|bystanders within 20 ms, at the owner|at the other nodes|the owner's cores|
|---|---|---|---|
|none|99.86%|99.75%|0.22|
|40,000 reads a second, following `MOVED` from 200 addresses|99.96%|99.87%|0.55|
|80,000 `INCR` a second, so no fronts|99.79%|100%|1.02|

So the crowds cannot be told from this rig's noise, and **the rig cannot show 99.9%**, since it misses that in calm. It also lacks the cores for a larger crowd at the fronts.

With 20,000 reads a second of 1 KB and 100 Mbit/s at the owner's port, the read p99 was 4.0, 5.0 and 6.2 ms through fronts, and 6.5, 7.6 and 14.4 ms through a gateway. Earlier builds, on a busier machine, gave 2.6 to 30 ms through fronts, and 16 and 141 ms through a gateway.
