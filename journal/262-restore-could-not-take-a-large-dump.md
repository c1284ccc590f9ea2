# 262 `RESTORE` could not take a large `DUMP`

Subject: clients. Kind: bug. State: current.

It builds the collection outside the lane, in steps.

**How it showed.** The reference said 100,000 members. A sorted set of 50,000 always passed the 25 ms of a request, so `MIGRATE` could not bring it in.

**Cause.** One transaction sorted every member into both trees.

**Fix.** Outside a script or a transaction, `RESTORE` builds a collection of over 2,048 members in private memory, yielding to other clients. One transaction then copies the finished nodes (`keyspace/src/staged.rs`).

**Cost.** Up to about 15 MiB for each such request, counted with its client's buffers. Smaller payloads of over 4 KiB are decoded twice.

**A larger transaction.** That transaction could change 3 MiB, like any other, while `DUMP` gives up to 4 MiB of members, which a sorted set stores twice. A lone `RESTORE` may now change 8 MiB.
The limit of 3 MiB keeps followers' turns short ([040](040-one-meter-for-every-request.md)), so we measured those. These are sorted sets, 12 of each, in the fuzzer's cluster on an overloaded machine:

|members|restored, and the longest turn|the same with state directories|
|---|---|---|
|65,000|12, 14 ms|12, 29 ms|
|100,000|12, 25 ms|12, 39 ms|
|100,000 with names of 24 B|11, 36 ms|3, 39 ms|

The others ran out of their 25 ms, and were rolled back. So the meter ends a `RESTORE` before a turn passes its 50 ms, with less to spare than for other requests.

**What is left.** The last row, which gets an error that names the limit.
Only several transactions would end that. An unfinished collection cannot wait on the list of deleted ones, since writes free those at once, and a lane with no key counts as all free.
So it needs a key that no scan, count, backup or heir takes for a client's. That risks wrong answers to cure a refusal, and was not built.

**Tests.** `a_large_collection_is_restored_over_many_turns`, `a_restore_in_steps_is_all_or_nothing_and_keeps_the_expiries_of_fields`, `a_restore_by_itself_may_change_more_than_other_requests`, and for what is left, `known_bug_restore_takes_whatever_dump_gives`.
