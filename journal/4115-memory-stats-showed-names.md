# 4115 `MEMORY STATS` showed names

Subject: clients. Kind: bug. State: current.

Its prefixes showed a limited user the beginnings of other users' keys.

**Found** by rights8-8.

**Cause.** The command asked for no right to keys.

**Fix.** Only a user that may read all keys gets the prefixes.

**Cost.** None.

**Test.** `only_a_user_that_may_read_all_keys_sees_their_prefixes`.
