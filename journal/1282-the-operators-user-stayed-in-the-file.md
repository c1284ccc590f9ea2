# 1282 The operator's user stayed in the file

Subject: security. Kind: bug. State: current.

A command that has taken the fence out of a server's file saves once more, after it has deleted its own user.

**Who found it.** A reviewer of the live move (a model).

**How it showed.** After `go-back`, the source's file had the user `stripewell-move:operator`, enabled and with every right, and so had the server after a restart. Nobody knew its password.

**Cause.** The command saves the users while it is logged in as that user, and deleted it only afterwards.

**The fix.** It deletes the user, which ends its connection, and saves over a new one. Deleting the user in the transaction that saves would have the save run with the rights of `default`, who may be off.

**Test.** `no_user_of_the_move_outlasts_go_back_even_in_the_sources_file`.

**Cost.** One more save on each server, after the pause.
