# 1334 A repeat ran after a pause of the gateway

Subject: clients. Kind: bug. State: current.

After a pause, a gateway looks for hangups before it takes new writes.

**Found** by a tester of the mended gateway (a model), as mended-gateway-2. After a stop of 6 s, up to 10 of redis-py's 32 counters were too high.

**Cause.** The waking gateway took the node's reply first, and so forgot the write before it read the client's close. The repeat on the new connection was also judged before the old connection had been looked at.

**Fix.** The gateway now keeps a pipeline's writes by the nodes' own code, in `commands/src/resends.rs`. A hangup that is read just after a pause counts as a reset behind a slow reply does. Input that is read then waits 150 ms before it is judged.
The tester also got a repeat by losing the reply's packets. So a late hangup now counts against replies that the kernel still holds. The tester's own case still counts twice. It drops the acknowledgements too, which probably keeps the client's close from being sent at all. To expect a repeat for any reply that is long unacknowledged would refuse the new writes of clients that merely read slowly.

**Tests.** `a_gateway_knows_a_repeat_of_a_write_that_was_answered_during_its_pause` and `a_gateway_knows_a_repeat_of_a_write_whose_reply_never_arrived`.
