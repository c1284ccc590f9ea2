# 732 The write of a client that has hung up

Subject: clients. State: current.

A write that follows a silence first probes its connection, and is dropped with that connection if the client has closed it.

**The problem.** A client's packets are lost, so it times out, closes, and writes again on another connection. Its kernel keeps sending the first request, which then undoes the later one.
With a firewall that drops packets for a second, that happened 20 times of 20, in Valkey too.

**The prototype** (bf82da29) refused a write if the hangup showed with it, after a silence of 200 ms. That gave 0 of 20, and rested on the finding that the two arrive together 119 times of 120.

**That finding was an artefact** of new connections on loopback. After a timeout TCP's window is one packet, so the hangup waits for the request's acknowledgement. A connection that has carried a request and its reply delays that acknowledgement.

|connection|the hangup came after the request by|
|---|---|
|new|0.03 ms|
|used|44 ms|
|used, with `TCP_QUICKACK` after the read|0.06 ms|

On used connections, a separate check saw the prototype let 85 of 120 delayed writes through. It also refused `(sleep 1; echo SET k v) | nc -N`, whose client is still reading.

## The design

1. A write that comes after a silence of 1 s has the acknowledgement sent at once, and waits two round trips and 0.2 ms for a hangup. Further input extends the wait, up to eight times. Reads never wait.
2. If the client has hung up after a silence of 200 ms, the node sends a byte of TCP's urgent data, and waits two round trips and 20 ms.
   A closed socket answers with a reset, and the connection is dropped with its requests. A socket that is only shut down for sending skips the byte, and is served.

The same check now sees 0 of 120. No write is ever dropped and answered.

The first build let 5 of 20 through in one run on starved cores. By reading, there were two races: a turn could run out of time before it read the socket whose hangup had shown, and a probe's time could pass between the wait for events and the turn.
Hangups are now passed on with the event, and a probe ends only after a later look at the sockets. Fifteen runs, three at a time beside other load, then gave 0 of 300.

|option|verdict|
|---|---|
|Wait after every silence of 200 ms.|By arithmetic, 45% of the writes on connections with four requests a second would wait, against 2% at 1 s.|
|Wait only after 2 s, the advised timeout.|It misses clients that time out after 1 s.|
|Overlap the wait with the parities' round trip.|A delta that has been sent cannot be taken back.|
|Send the reply's first byte as the second probe.|It is not known until the write has run.|

**Cost.** Such a write runs twice, the first time rolled back, and makes two more system calls. An idle node's timer rounds the wait up to a millisecond. These are reasoned, not measured.
Only loopback was tried, since the test machine cannot add delay to a link.

## What is left

A write with no answer stays concurrent, and promises.md says so.

- ioredis and Lettuce keep their connections after a timeout, so nothing shows.
- A hangup can be lost or held up for longer than the wait, as can the reset. One that follows a silence of under 1 s counts only if it has arrived by the time that the write runs.
- A proxy that passes on a close as a half-close hides it. A firewall that clears the urgent flag puts a newline before the reply to a half-closed client.
- A client that idles, writes and closes without reading sends the same packets as one that has timed out, and loses its write. One that connects, writes and closes does not.

**Tests.** `hangups.rs` has the closed client, the half-closed one and the one that fires and forgets, on real sockets. The first fails on d1a272ec.
`a_probe_sends_the_acknowledgement_that_a_used_connection_delays` and the test in `presence.rs` cover the first probe. The episode `hung-up` of `tools/promises` plays it with a firewall.
