# 2804 A gateway's short way

Subject: speed. State: current.

A lone, plain request and its reply pass through a gateway without waking their session.

**Problem.** With 3,000 clients, a gateway's thread took 27 to 31 µs for a request, more than the nodes did.

**The limit.** A proxy must read each request and write its reply: two system calls, and one segment sent. On loopback the sender also runs the receiver's half of TCP. A C program that does only that, with a fixed reply, is the floor. The links add little at a peak, since a write carries dozens of requests. [A ring saves nothing](022-epoll-against-io-uring.md) of this.

On a busy machine the floor took 13 µs, and the gateway 37, of which 17 were its own code. [1094](1094-the-speed-of-imports-and-gateways.md) had found 3 to 7 with 50 clients, and concluded that only fewer writes could gain much. That was wrong for thousands. The profile was flat, since every line of a session's memory is cold, twice for each request: its future, a dozen objects beside it, and seven allocations.

|option|outcome|
|---|---|
|Huge pages for the heap.|Its own code fell from 17.7 to 15.8 µs, and the total did not move. Not kept.|
|Trim the general way.|Done for pipelines and scripts. It cannot make the session's memory warm.|
|Write the session again as a flat state machine.|It would risk every rule that it has.|
|**Lend the socket while the session is idle.**|Chosen. Its own code fell from 18.9 to 7.9 µs on that machine.|

## The design

The short way decides nothing. It sends the first try of a request that is all of a calm client's input, with a ticket if it is a write, and copies a reply that is no error to the client. The request stays in the input meanwhile. So at any other event, the session just parses it as usual, and goes on with that try under way. Redirections, doubt, hangups and accounts stay in one place.

## What it gained

These are µs of one gateway thread's CPU for a request: the median of three runs in turn, and the worst in brackets. The machine ran nothing else. Eight nodes shared two cores, and the gateway and the load had one each. Both builds had link-time optimization, and switches in the new one turned its parts off.

|load|0.3.0|with tickets, before|short way|and [shared reads](2806-clients-of-a-gateway-share-a-read.md)|
|---|---|---|---|---|
|3,000 clients, 23% writes, at the peak|21.0 (29.1)|23.7 (23.9)|16.8 (17.3)|14.6 (17.5)|
|the same at 20,000 a second|45.5 (45.9)|44.2 (46.5)||40.4 (41.7)|
|3,000 clients, only reads|21.9 (23.0)|||17.3 (17.9)|
|3,000 clients, one key|18.6 (20.7)||12.1 (14.5)|11.5 (13.3)|
|`GET`, pipelines of 16|2.14 (2.37)|||2.15 (2.21)|
|`INCR`, pipelines of 16|2.99 (3.77)|||2.78 (3.52)|

The floor was 9.2 (9.4). The last two columns differ by less than the noise. So the gateway takes about two thirds of what it did, and 1.6 to 1.9 times the floor. **The goal of a half is missed.** At 20,000 a second it gains a tenth: few requests then share a write to a node, so each takes four system calls and two wakings.

**Tried, and not kept:** [reading at most 256 clients in a turn](studies/2804-clients-per-turn.patch), so that their sockets stay warm. That gave 17.3 (17.4), and cost the nodes a third more for the smaller batches.

**What stands in the way.** In a profile on the busy machine, the kernel now has 69% of the thread's time. The rest is mostly misses on two tables of connections, Tokio's readiness and two buffers for each client. A driver on plain `epoll` with one record for each connection would take some of that.

## The families of commands

With 48 clients and pipelines of 16, in the same runs, as medians. Direct clients used one slot, whose writes share their packets, so that column flatters the nodes.

|command|gateway|its nodes|nodes, direct|Valkey 9.1|
|---|---|---|---|---|
|`GET`, `SET`|2.4, 2.9|3.7, 16.5|1.3, 3.4|1.3, 1.7|
|`HINCRBY`, `ZADD`, `RPUSH`, `XADD`|2.7 to 3.0|17 to 20|5 to 11|1.6 to 2.5|
|`HSET` and `HGETALL` of 20 fields|6.5, 5.3|29, 9.0|13.6, 3.8|6.7, 5.2|
|`LRANGE` of up to 50|7.8|10.1|4.8|5.2|
|`EVALSHA`, `EVAL`|3.6, 3.5|25, 25|8.1, 9.6|5.6, 6.7|
|`PUBLISH`|2.2|9.1|2.0|1.6|
|`MGET` and `MSET` of 10, divided|14.9, 17.5|29, 91|9.0, 15.0|4.3, 4.6|
|a transaction of one command|8.8|33|2.6|1.3|
|`GET` and `SET` of 64 KB, no pipeline|111, 132|109, 219|37, 292|29, 31|
|`BLPOP` that finds an element|117|274|15|3.9|

The worst ratio is that of `BLPOP`: a client's own link was closed, and another opened, whenever its next key was at another node. It now becomes a spare, and the client takes one. What that gains has not been measured. Long values lost half of their time to the allocator, which gave each freed page back at once, as a node needs it to. A gateway now leaves it its usual delay, with which they took 53 and 61.
Transactions come next. Each ends its wave, so a pipeline of them takes a round trip for each.

**Tests.** Every test of a gateway that sends lone requests now takes this way, on real processes and in the simulator.
