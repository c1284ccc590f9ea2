# 1604 A copy follows a trim

Subject: map. State: current.

A trim of a large sorted set is sent to a reshape's targets as its two bounds, so a sliding window no longer keeps its slots closed.

**Found by** a tester of queues (a model), as queues-2.

**How it showed.** A set of a million members lost 600 a second to `ZREMRANGEBYSCORE` during `set code`. Its slots were closed for 1, 2, 4 and 8 s.

**Cause.** A trim frees leaves without reading their names, so it logged the whole key. So did the end of the sweep that follows a trim, and the removal of a hash's last expired field, which both only change the record's kind.

|option|verdict|
|---|---|
|Read the names, up to some thousands.|It only moves the limit, and a trim exists to avoid that reading.|
|**Send the range of scores and names.**|Built. It is a new step of protocol version 3.|

The target may have other members in the range than the source had. Each of those has changed, and so is sent again in any case. But a member may come into the range after the trim, so trims go before everything that is read later.
A change of only the kind is no longer logged.

**Two bugs of this fix.** A tester of it (a model) found third-core-1. A trim goes ahead of newer members, so it can cover all that the copy has. `trim` asserts that it leaves a member, so the target's transaction panicked, again and again, and the reshape never ended. The copy is now removed in that case, and a step that panics fails its copy at once.

The same tester found third-core-5. A trim leaves its names to a sweep, which is scheduled like an expiry, and a target's time stands still. So the copy of a 4 MB window grew until its node was full. A target now sweeps before each trim, in short steps, until at most a quarter of the names are dead.

**Tests.** `the_copy_of_a_sliding_window_stays_small_though_its_time_stands_still`, `a_trim_can_take_all_that_a_copy_has_so_far`, `a_copy_follows_the_trims_of_a_sorted_set_and_their_sweeps`, and `a_large_sorted_set_that_keeps_being_trimmed_is_copied_before_its_slots_close`, whose slots were closed for 17 ms before, and are for under 6 ms now.

**Cost.** During a reshape, a trim looks two members up.
