# 790 Short retransmission timeouts between peers

Subject: overload. State: current.

Peers' sockets resend a lost packet after 8 ms and not 200 ms, always, and there is no UDP transport.

## The problem

One lost packet costs little, since the next delta exposes the gap. From about 1% of loss, TCP often falls back on its timer, whose floor is 200 ms.
That outlasts a lease of 60 ms, so reads stall as well as writes.

## Measured

Eight hosts of two nodes ran in network namespaces. One data node got 7,200 requests a second, and a router dropped packets between nodes only.
Each cell is one run of 12 s, on three cores of a busy machine.

|loss|build|reads over 100 ms|writes over 100 ms|write p99|write p99.9|
|---|---|---|---|---|---|
|none|0.1.0|0|0|14 ms|22 ms|
|none|8 ms floor|0|0|8 ms|11 ms|
|1%|0.1.0|2.4%|7.6%|202 ms|221 ms|
|1%|8 ms floor|0|0|15 ms|41 ms|
|3%|0.1.0|24%|43%|852 ms|1,083 ms|
|3%|8 ms floor|0|0|40 ms|64 ms|

The difference with no loss is the machine's noise.

## The options

The figures here are a prototype's.

|option|result|
|---|---|
|`TCP_RTO_MIN_US` and `TCP_DELACK_MAX_US` at 8 ms|Chosen. It needs Linux 6.15.|
|`rto_min 8ms` on the route|The same gain, but it needs root. The guide gives it for older kernels.|
|Datagrams with a timer of our own|Write p99 of 9 ms against 17 ms at 1%. That does not pay for a second transport, with its own congestion control and encryption.|
|Linear timeouts for thin streams, BBR, or a ping behind a late delta|Little or nothing.|
|A floor of 50 ms on clients' sockets too|p99 of 80 ms with 3% lost on every path, under BBR. Not taken: a client's kernel may delay its acknowledgements for longer, and the node cannot change that.|

The kernel refuses a floor under two of its ticks, so a node that is refused 8 ms asks for 20 ms. An older kernel refuses both, which changes nothing.
Neither kind of kernel was at hand to try.

Connections to controllers keep TCP's floor. A heartbeat follows every 100 ms, and exposes a lost one.

## The test

`a_peer_s_lost_packet_is_resent_sooner_than_tcp_s_own_floor` reads the timeout back from the kernel.
