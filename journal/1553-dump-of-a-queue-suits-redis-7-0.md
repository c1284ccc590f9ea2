# 1553 The payload of a queue suits Redis 7.0

Subject: formats. Kind: bug. State: current.

`DUMP` writes a stream in the format of Redis 7.0 at the newest, which reverses [1215](1215-the-version-of-a-streams-payload.md).

**Who found it.** A tester of commands (a model), as commands-5.

**How it showed.** Redis 7.0 refused the payload of any queue whose consumer had polled and found nothing, which is nearly every queue.

**Cause.** Only the format of 7.2 keeps when a consumer was last active, and `DUMP` chose the oldest format that lost nothing.

**The fix.** The first answer was to weaken the reference. But Stripewell calls itself Redis 7.0, and a tool may rely on that. So `DUMP` leaves those times out, whole or in slices. Backups, exports, imports and the way back keep them, since they know their reader. The format of Redis 5 was not taken, because it would lose the counts from which a group's lag is computed.

**Test.** `redis_7_restores_a_queue_whose_consumer_has_found_nothing`.

**Cost.** After `DUMP` and `RESTORE`, a consumer's `inactive` in `XINFO` equals its `idle`. No command acts on that value.
