# 250 One expired field made a living node's hash unreadable

Subject: protocol. Kind: bug. State: current.

A stalled lane has the time witnessed, with no controller.

**How it showed.** With the controller down and one parity dead, `HGET` of a field with no expiry got `TRYAGAIN` once another field had expired.
So did `GET` of an expired key.

**Cause.** A look-up first saves the removal of what has expired, and a lane with an unreachable follower saves nothing.

**Fix.** Such a lane has a floor on the time witnessed, as [one with no spare host](201-a-long-pause-counted-as-a-failure.md) does. That needs no controller.
A key with an unsaved write still waits, since the write may be a `PERSIST`. After 3 s, when its client has been told `UNCERTAIN`, the lane retracts it.

**Cost.** Writes that have been unsaved for 3 s are now undone, where they used to take effect once the follower was back. Both are allowed.

**Tests.** `expired_keys_and_fields_are_read_with_no_controller_beside_a_dead_parity`, `a_key_with_an_unsaved_write_is_called_expired_only_once_that_is_retracted`,
`a_witness_that_does_not_answer_is_sent_one_request`.
