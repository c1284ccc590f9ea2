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

**Tests.** Every test of a gateway that sends lone requests now takes this way, on real processes and in the simulator.
