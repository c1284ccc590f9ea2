# 4116 The slow log kept passwords

Subject: clients. Kind: bug. State: current.

`ACL SETUSER`, `CONFIG SET requirepass` and a nested `ONCE` were logged whole.

**Found** by rights8-9.

**Cause.** Only one of the log's three callers looked for secrets, and only by a command's flags.

**Fix.** The log itself redacts them. `MONITOR` leaves a nested `ONCE` out.

**Cost.** None.

**Test.** `no_password_is_kept`.
