# 1284 A stamp that expiry does not change

Subject: operating. Kind: bug. State: current.

A key whose value has changed under its stamp is tried again by the master's count of writes.

**Who found it.** A tester of the fix of [1279](1279-the-way-back-replaces-only-what-it-has-seen.md) (a model), as second-move-1.

**How it showed.** A hash had 100,000 fields, of which 100 expired each second. The way back of its whole shard stopped, and `go-back` refused.

**Cause.** Its `DUMP` took as long as the master's cycle of expiry, so a field expired between every stamp and its write. 1279 had foreseen that, and had wrongly guessed that it would take a far larger hash.

**The fix.** A later try's stamp is the number of write commands that the master has run, which no expiry changes. Our own writes do change it, so such keys go one at a time. That is why it is not the first try's stamp. Writing with no condition after some tries would have opened the gap of 1279 again.

**Test.** `a_hash_goes_back_though_a_field_expires_during_each_try`.

**Cost.** One more look at the master for each such key.
