# 2650 A share of each round

Subject: overload. State: open.

An overloaded node goes round its connections as slowly as clients can bear, runs each one's share and refuses the rest by a short way, which ends the timeouts but leaves goodput short of its goal.

## The problem

At three times its capacity, a node with 1,000 connections served as little as 3% of its best rate, and half of its requests timed out. The goal was 80% at twice capacity and 70% at five times, with 50 or 5,000 connections, and no wait over a second.

## What is possible

All of this is on the node's one thread, over veth and a bridge, where a `send` also pays for delivery. Requests are 77% reads, and 300 bytes on average. The costs are estimates from profiles and from counts of system calls on a busy machine.

|step|cost|whose|
|---|---|---|
|a visit: one read and one write of a cold socket|20 to 30 µs|kernel|
|a request that runs, in a batch|5 to 7 µs|mostly ours|
|a request at the node's best rate, with its part of a visit|7 to 10 µs|both|
|to receive a request that came in a packet of its own|0.5 to 0.7 µs|kernel|
|the same from a socket that has been full|over 1 µs, since each read makes the sender transmit|kernel|
|to refuse it, by the general way|about 0.8 µs|ours|
|to refuse it, by the short way|about 0.15 µs|ours|
|each packet's event, at a socket that already waits|about 0.7 µs|kernel|

So a lone refusal costs as much as a lone answer, and a short queue is the worst thing that a node can have. Every connection needs one visit a second, and everything that is sent must be read.
With a visit of 25 µs, a refusal of 0.8 µs, a request of 8 µs and rounds of 0.7 s, the limits are:

|connections|at twice capacity|at five times|
|---|---|---|
|50|89%|56%|
|5,000|69%|36%|

**On one thread, three of the four goals are beyond the limit for this traffic.** They could be met by not reading most connections, whose requests would then time out. That breaks the other goal, and a refusal is worth more to a client than a timeout. Reads on I/O threads move the kernel's part off the node's thread.

## The design

|rule|reason|
|---|---|
|A connection that sends while it waits runs its share. The rest of its input is refused, until its socket is empty.|No queue can hide in a client. A client that waits for its pipeline is not cut.|
|The share is the requests served lately, times 0.7 s, over the connections that wait. It is at most 64.|It follows from a measured rate. The old quota was steered by ages, which lag by a round.|
|A share under 16 is saved up over several connections.|Half a pipeline is of little use.|
|A request is refused after 0.8 s, or after 0.25 s on full links.|It bounds the onset, and crowds of costly requests.|
|A run of plain requests is refused by parsing alone.|See the first table. Writes of libraries that resend, tickets and gateways' links take the general way, since guards must hear of them.|
|After three needless events, the poller keeps quiet about a socket's input. It is then read in each round until it is empty.|Events were 17% of the thread.|
|Surveys come three times a round.|They were 10%.|
|Handshake threads run at a lower priority.|See below.|

The quota and its controller, two of the four ages, and the flush of full sockets are gone. The evidence for an overload is not one rule yet: a burst, a loader, a pool and a failover each still need their own test, and each has a test that says why.

**Loaders.** `redis-cli --pipe` that is fed by a program sends the very same bytes as an application that writes in batches ([1728](1728-a-writer-in-batches-is-a-bulk-load.md)). Two differences remain. A pipe's buffer has 4 KiB or more, so pieces under 3 KiB are an application's. And sixteen writers that the node used to keep up with are unlikely all to be loaders.
Cut requests, aligned offsets, the library's name and the time to fill a socket were each considered. Python and Ruby flush whole requests, a library's long pipeline fills its socket as a surge does, and a slow exporter fills it slowly.

## Measured

One node had a core, the other seven had three, and seven generators checked every answer. The best rate is over 50 connections, and was 72,000 to 133,000 a second, since the host's other tenants took up to 7% of the time. So the shares vary by half. Each cell is the share of the best rate that was answered within a second, from the third second on, and then the share that timed out. No answer was wrong.

|build|50, twice|50, five times|5,000, twice|5,000, five times|
|---|---|---|---|---|
|0.3.0, two runs|86, 100%|0, 0%; 96, 40%|7, 19%; 73, 33%|0, 0%; 90, 100%|
|this, three runs|117, 89, 157%|64, 0, 81%; none|42, 34, 137%; none|10, 19, 31%; 3, 0, 0%|
|without the short way|66%|0%; 97%|33%; none|9%; none|
|without the quiet poller|96%|7%; none|18%; 1%|10%; none|
|shares of at most 32|102%|46%; none|32%; none|6%; none|
|of at most 160, two runs|100, 81%|58, 0%; none|27, 30%; none|10, 17%; 2, 0%|
|rounds of 0.35 s|94%|3%; none|46%; none|13%; none|
|rounds of 0.84 s|94%|59%; none|31%; none|24%; 0.5%|

The third run of this build had underrated its best. With 50 connections, every run that was offered over 600,000 a second served almost nothing: its sockets stayed full, and refusals took the whole thread.
In the first three seconds of a surge up to 13% timed out, against up to 86%. A burst may not be refused, so the node waits 0.7 s before it believes in an overload.

**Logins.** Ten nodes shared one core, and each got 900 RSA handshakes at once. Single runs, on a host whose noise differed from run to run:

|build|connections open|slowest `PING`|write p99|the controller|
|---|---|---|---|---|
|0.3.0|9,000 in 24 s|1,325 ms|763 ms|called the pod congested|
|this, at equal priority|9,000 in 20 s|292 ms|167 ms|said nothing|
|this, four runs|4,100 to 9,000 in 25 s|55 to 214 ms|45 to 229 ms|said nothing|

## Wrong guesses

- **Refusals are cheap in a batch.** The first build refused by the general way, and with 50 connections at five times capacity it could not even keep up with refusing.
- **Rounds of 0.4 s are long enough.** On a quarter of a core, visits to 1,250 connections take most of that.
- **A connection that has read is known by its backlog.** A quarter of a crowd passed for loaders at each survey. The node now asks what it last looked ahead at.
- **mio reports a hangup whatever else is watched.** It does so only along with input, so a quiet socket hid its client's close, and that client's late writes could have run. It was found by reading, before any release. A quiet socket is now polled at each of its rare events.

## What is left

- With 5,000 connections the node is at about half of the limit above. Surveys and looks at clients' paths make more system calls than its visits do, and a request runs with cold caches.
- Through a gateway, clients that send without waiting queue in the gateway's sockets, and nothing is refused. The gateway would have to judge its clients' backlogs as a node does.
- Fewer than sixteen writers of large batches still queue.
