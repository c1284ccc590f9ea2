# 2805 Reads between writes get receipts

Subject: speed. State: current.

Where a pipeline reads and writes one slot by turns, its reads get tickets too, so that it stays a pipeline.

**Problem.** A write waited for the earlier reads of its slot, since [a lost read could otherwise see it](2253-a-gateway-gives-every-write-a-ticket.md). So `GET` and `INCR` by turns on one key took 13 times as long as with no tickets.

|option|verdict, by reasoning|
|---|---|
|Answer a lost read with `TRYAGAIN`.|An error at every failure.|
|Send the slot's run as one transaction, with one ticket.|It needs the right to `MULTI`, changes the limits of commands, and puts a value of any length in a receipt.|
|A receipt for every read before a write.|A read of a megabyte would write a megabyte.|
|**The same for short replies, from two turns on.**|Chosen. One turn costs one round trip, which is about what a receipt costs.|

The gateway handles such a *kept* read just as a write, so doubt, settling and order need nothing new. If the lane cannot save a receipt, as when it is full or its stripe takes no writes, the read becomes a plain one again.

**A long reply.** The lane answers `UNKEPT`, which has the rest of the slot skipped. That refusal must itself be the receipt. Otherwise an earlier try that is still on its way could find the value short, go on to the write, and let the plain read see it. Since every try gets it, it also proves that no later write of the slot has run, and ends their doubt. A wave that follows a long reply keeps no reads, so a pipeline of long values costs what it did.

**Gain.** 2,000 pairs on one key ran at 127,000 requests a second (worst of three 123,000), up from 8,000. With no tickets, 0.3.0 ran them at 307,000. A wave still ends at 128 receipts in one slot.

**Cost.** A kept read takes a write's CPU at its node and its parities. A kept read whose receipt is out of reach or forgotten gets `TRYAGAIN`, where the write behind it gets `UNCERTAIN`.

**Tests.** `scripts/kept_reads.rs` of the simulator, with the planted bug `keep-reads`, and `reads_and_writes_by_turns_are_answered_as_by_a_single_redis`.
