# 3501 Writes that went through a front one at a time

Subject: overload. Kind: bug. State: current.

One redirection, for any slot, made a busy connection's forwarded requests go alone for good.

**Problem.** In [the event](3201-the-event-on-separate-machines.md), six fans got one write answered in each round trip, after lanes had moved.

**Cause.** Only a batch's first request is put to the guards, so others joined it only if the guards remembered nothing at all of the connection. A `MOVED`, an `ASK` or an `ASKING` is remembered until the input runs out. At one write a trip, it never did. Any client's abandoned writes had the same effect on three libraries, for up to a minute.
That run's records do not say which of these the fans met, so this is the likely cause and not a proved one.

**Cure.** The front asks the exact question: whether a guard could have anything to say about this slot, and for a write with no ticket, about these bytes. To put every request through the engine would be simpler, but costs each a full attempt.

**Test.** `pipelined_writes_share_batches_after_a_redirection_for_another_slot` wants 2,000 answers in 150 ms, at 2 ms a round trip. The event has not been run again.
