# 1151 A refused EXEC stayed open

Subject: clients. Kind: bug. State: current.

Each path of a request cleaned up for itself and some forgot to, so every answered request now leaves through one exit that drops all that it holds.

**Found by.** A tester of the data types (a model), as types-2.

**How it showed.** In a full lane, `MULTI`, `INCR n`, a `SET` of 2 MiB and `EXEC` got `OOM`. The connection's next `GET` got `QUEUED`, and its next `EXEC` applied the refused writes.

**Cause.** Only `exec` ended a transaction, and it kept the queue when it yielded. A request that stages a long string is resumed without entering `exec`, so an error in that stage never ended the transaction.
The same shape was in five other places: a blocked client's wait was ended in three, saved progress in one, and locks at the start of the *next* request, "in case".

**Fix.** `finish_request` is the only way from an outcome to a reply. Whatever the outcome, it ends an `EXEC`'s queue and watches, the wait, the saved progress and its locks. The scattered clean-ups are deleted.

Ending the transaction in the two places that the testers named would have passed their cases, and left the next new refusal to forget it again.

**Cost.** One more look-up of the session for each request.

**Tests.** `an_exec_that_is_refused_at_any_step_ends_its_transaction` refuses the request at each step in turn. `a_watched_exec_that_is_turned_away_while_it_stages_a_string_is_not_sent_again_unwatched` checks that such a refusal is treated like any other of a watched `EXEC`.
