# 262 `RESTORE` could not take a large `DUMP`

**How it showed.** The reference said 100,000 members. A sorted set of 50,000 always passed the 25 ms of a request, so `MIGRATE` could not bring it in.

**Cause.** One transaction sorted every member into both trees.

**Fix.** Outside a script or a transaction, `RESTORE` builds a collection of over 2,048 members in private memory, yielding to other clients. One transaction then copies the finished nodes (`keyspace/src/staged.rs`).

**Cost.** Up to about 15 MiB for each such request, counted with its client's buffers. Smaller payloads of over 4 KiB are decoded twice.

**What is left.** That transaction may change 3 MiB, like any other, while `DUMP` gives up to 4 MiB of members. So a sorted set of 100,000 is still refused, with an error that names the limit.
Each follower applies a delta in one turn, so the limit cannot be raised. Several transactions would need a key that no scan, count, backup or heir takes for a client's, which was judged the greater risk.

**Tests.** `a_large_collection_is_restored_over_many_turns`, `a_restore_in_steps_is_all_or_nothing_and_keeps_the_expiries_of_fields`, and for what is left, `known_bug_restore_takes_whatever_dump_gives`.
