# 266 An overdue crowd passed the fair queue

Subject: overload. Kind: bug. State: current.

Costly requests are deferred however long they have waited.

**How it showed.** On a busy machine, `a_crowd_that_has_waited_for_a_lease_goes_back_to_the_fair_queue` failed now and then: a `GET` waited for 127 scripts of 25 ms each.

**Cause.** When a lease arrives, each request that waited for it runs on trial, and goes to the fair queue if it proves costly. One that had become overdue by its turn ran in full instead, and cheap requests queued behind those.
That took a crowd that needed 1.5 s to try. Since a woken node may wait a second for a controller ([220](220-a-node-that-went-back-to-a-snapshot.md)), half a second was enough.

**Fix.** An overdue request runs on trial too, and stays overdue while it is deferred, so it gets no new deadline.

**Test.** `a_crowd_that_is_overdue_goes_back_to_the_fair_queue_too`, with 800 scripts. Without the fix a `GET` waits for 408 of them on a quiet machine.
