# 4141 A withdrawn password blinded a gateway

Subject: clients. Kind: bug. State: current.

After a change of password, one open client of the old one kept a gateway from the map in a failover.

**Found** by floors9-2: other users' writes got `UNCERTAIN` after 15 s, in 5 of 8 runs.

**Cause.** The map is read on links of the gateway's own, which log in as whoever asks. A refused login counted as a reading for all who waited, and the same client then asked first again.

**Fix.** After a refusal, the same reading tries the thread's other accepted logins. Those that have been refused come last from then on. To let each waiter read for itself would have put half a second of refusal before every reading.

**Cost.** Each withdrawn login delays one reading by half a second. If a thread has no login that still works, it cannot read the map until some client logs in.

**Test.** `a_client_whose_password_is_withdrawn_keeps_nobody_from_the_map`.
