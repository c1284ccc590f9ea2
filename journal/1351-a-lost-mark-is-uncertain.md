# 1351 A lost mark is uncertain

Subject: clients. Kind: bug. State: current.

A transaction that may have lost its watch gets `UNCERTAIN`, since it may repeat one that was saved.

**Found** by a tester of stock clients (a model), as clients-1.

**How it showed.** After one kill, ioredis got `EXECABORT`, of which the guide said that nothing had run. In three runs, 8 of 45 such transactions had run. A program that followed the guide applied them twice.

**The cause.** The `EXEC` was saved, and its node died before it replied. ioredis sent the transaction to the heir, which found [the watch's mark](1030-a-lost-watch-leaves-a-mark.md). The error was true of the second try, but the application takes it for both.

**The fix.** The reply is `UNCERTAIN`. If the new connection has a watch of its own, the reply is still null: the program has begun afresh there, so this is no repeat.

The tester also suggested a second bit that says that a transaction has committed, so as to keep `EXECABORT` where it is true. A lane's clients share 64 bits, so that cannot be exact.

**Cost.** A program must read its keys before it starts again, even where nothing ran.

**Test.** `a_transaction_that_was_saved_as_its_node_died_is_not_said_to_have_run_nothing`.
