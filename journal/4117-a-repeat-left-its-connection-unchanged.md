# 4117 A repeat left its connection unchanged

Subject: clients. Kind: bug. State: current.

A repeated transaction said that it had subscribed, and a repeated read was not tracked.

**Found** by rights8-10.

**Cause.** Changes to a session were undone unless the queue had run in this try.

**Fix.** A repeat whose receipt says that the queue ran makes those changes on its own connection, or closes it. A tracking client that is given a receipt drops its cache. To refuse such tickets would have broken programs, since a package gives every `EXEC` one.

**Cost.** A tracking client's cache is empty after a repeat.

**Test.** `a_repeated_transaction_changes_its_own_connection_too`, `a_repeat_has_a_tracking_client_drop_its_cache`.
