# 2152 When a path is seen to work

Subject: clients. State: current.

Doubt of a client's path ends when input has come over it, or at a close that its kernel has sent unasked, and not at an answered keepalive.

**The problem.** After an outage, a connection stayed suspect for as long again, up to two minutes. Each write on it waited for a probe, and one that was followed by a close was dropped: 50 of 50, 0.3 s after an outage of 3 s.

## Options

The first three lost by reasoning.

|option|why not|
|---|---|
|End the doubt when a keepalive is answered.|It was the obvious rule, and is wrong. The client's kernel answers keepalives at once, but sends its lost request only on its own timer, which has doubled. The late write comes *after* the answer. Linux also answers only one keepalive in 0.5 s.|
|Send an urgent byte, which resets a closed socket and so discards its request.|A client that is still waiting then may give up before its request is sent again. Some network stacks also deliver the byte.|
|Go by other connections of the same host.|Each has its own timer.|
|**Go by the connection's own input.**|Chosen.|

## The rule

- Input has come since the path was last seen broken, and every reply has been acknowledged. The client's kernel then holds nothing old. The doubt ends 0.2 s later, for the rest of a late pipeline.
- One packet of input and a close have come, and the client has sent more packets than it was asked for. A kernel that recovers from a loss sends one packet, and any other only in answer to one of ours. TCP's own counts show this, so it needs no clock. A write and a close in one packet stay in doubt.

Two small changes serve the second. A write in doubt waits 3 ms before its probe, or the probe would ask for the close. And a broken path is looked at every 0.25 s, so that a lost keepalive is seldom among the packets counted. Neither happens in calm. Whenever the counts are unclear, the doubt stays.

## What is left

- A client whose first act after an outage is to write, and to close just after the probe, loses that write. So does one that sends several packets and closes at once, as with TLS.
- A proxy that passes a late write and its close on just after its own path has mended looks healthy.
