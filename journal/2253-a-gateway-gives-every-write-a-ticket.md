# 2253 A gateway gives every write a ticket

Subject: clients. State: current.

A gateway sends a write of unknown fate again with the same ticket, and keeps a pipeline's order through such tries.

**Problem.** A gateway answered `UNCERTAIN` for every write in flight at a node that failed: 568 times in 20 faults. A prototype of 100 lines sent such writes again with a ticket, and gave no error in 727,000 calls. It left open the order of pipelines, refusals after a lost try, clocks, and clients' own tickets.

## Order

A lane saves its writes in order, so the ones that survive are a prefix, and sending them all again is right. Two things break that.

**A read has no receipt.** If the replies to `GET k` and `INCR k` are lost, a second try of the read sees the increment.

|option|cost|
|---|---|
|Answer the read with `TRYAGAIN`, as before.|An error at every failure.|
|Give the read a receipt.|Each such read becomes a write, as long as its value.|
|End the wave at a write behind a read of its slot.|Built first, since it changes nothing below the session. 2,000 pairs of `GET` and `SET` on different keys then took 1.02 s in place of 0.07 s: a round trip for each pair.|
|Hold back only that slot's later parts, for a further try of the same call.|Chosen. Those pairs take two rounds for each wave: 0.048 s, against 0.045 s with no tickets.|

A pipeline that turns from reading to writing one slot n times still takes n + 1 round trips: 2,000 such pairs on one key took 0.39 s in place of 0.03 s. A wave ends after eight such turns, or 128 writes, in one slot. Without the second bound, eight clients with 1,000 writes each in flight outran a small lane's receipts.

**A refused write can run in the second try, behind a later one that ran in the first.** A batch skipped only behind the refusals that the gateway retries, and not behind `OOM`. It now skips behind every error that leaves no receipt. A full node would then make a long pipeline quadratic, so after such a skip each try sends one part for each slot.
A `fence` on each write would have had the node enforce the order. But a fence covers a lane, so it would also shut out refused writes of other slots.

## Refusals after a lost try

`OOM`, `NOSCRIPT`, or a later write that has overtaken say nothing of the first try. The prototype answered `UNCERTAIN`. A stand-in script can close the ticket, but needs the right to `EVAL`. So the gateway sends `SETTLE`: the lane gives the receipt, or saves that there was none. The refusal is then true, and is passed on.

A watched transaction is sent again naming a watch that no link has, and so gets its receipt or a saved null. Its `WATCH` needs no ticket, since the first try goes over the watch's own link.

## Numbers

The gateway never reads its time of day. It adds an offset to its steady clock: the median of the last three nodes' answers, or what one node's refusal has named. The ticket's client is the connection's random number mixed with the offset, so each client's numbers only rise, and a node whose clock is hours off costs one further try a minute.

One client for each connection was chosen over one for each thread. The latter frees receipts sooner, but a blocked pop would hold back everybody's `oldest`.

A write that is known not to have run gets a new ticket at each try. **That was wrong after `ASK`**, which a node answers only for the same bytes. The simulator showed writes that circled for 3 s within its first 13 seeds.

## Clients' own tickets

They pass through, and are never renumbered or settled, since their client may send them again. Two shares of a divided request can be in one lane. The first version mixed the slot into the client at the gateway, and so a late `MSET` escaped its client's fence and undid a later `SET`. Now `SHARE` has the node do the mixing, and check and raise the real client's marks too.

## What gets no ticket

A request that is seen to publish. Its write may be saved and its message lost with the node, and a receipt would then report success with no subscriber closed. A stripe that takes no writes saves no receipts, so read-only scripts and idle workers began to get `NOREPLICAS`. Such a refusal is now followed by one try with no ticket. A poll of a pop on several slots first asks `EXISTS`, or every idle worker would save receipts.

## What was deleted

The branches for nodes of 0.2.0: guessing whether a script's error was the node's, trying a random password, checking a right by running the command, and the grace of polls. The rules for writes with no ticket stay, since version 3 and messages need them.
