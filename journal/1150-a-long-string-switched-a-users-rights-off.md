# 1150 A long string switched a user's rights off

Subject: security. Kind: bug. State: current.

A request that had saved its progress ran its scripts with every right, so now only the request's own first check is skipped, and no progress outlives its request.

**Found by.** A tester of rights and credentials (a model), as access-1, and a tester of sliced commands (a model), as slices-2.

**How it showed.** A user with `~cart:* +get +set +eval` ran a script that stored 1.1 MB in its own key. The same script then read and deleted forbidden keys, and published on a forbidden channel. With 1.0 MB all of that was refused.
`MULTI`, a long `SET` and `SORT_RO … GET` leaked values in the same way. After one `SETBIT` that began in slices and ended in the ordinary way, every quick command of the connection ran unchecked.

**Cause.** A long string makes its request yield, and the request is kept in `session.scan` meanwhile. `step` took any saved progress to mean "this was allowed when it began", and so named no restricted caller.
That one test switched off two things: the check of the request itself, which is harmless, and the checks of whatever it runs in turn. Nothing guaranteed either that the saved progress was this request's.

**Fix.** The caller is always named. Only the top-level check is skipped for a request that has begun, so that a right that is withdrawn does not leave a sliced write half done. A transaction's commands are checked again at each attempt.
The [one exit of requests](1151-a-refused-exec-stayed-open.md) drops saved progress at every answer. That made `LongRequest::number` needless, which had guessed whose progress it was from the session's random seed.

Checking the request again at every slice was the other option. It costs a check for each slice, and a refusal in the middle would need a way back from every step.

**Tests.** In `request_ends.rs`, each seen to fail without the fix: `a_script_that_writes_a_long_string_keeps_to_its_users_rights`, `a_transaction_that_writes_a_long_string_keeps_to_its_users_rights`, `a_right_that_is_withdrawn_while_a_transaction_stages_a_string_stops_it` and `a_quick_command_that_is_answered_after_it_began_to_run_in_slices_leaves_nothing_behind`.
