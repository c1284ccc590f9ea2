# 1264 A new user is no breach

Subject: backups. Kind: bug. State: current.

Adding a user to the source was reported as stray writes, so writes are now counted from the last patrol.

**Found by.** A tester of leads from a reading of the code (a model), as leads-16.

**How it showed.** After a user that may only read was added, `go-back` refused for "up to 100 writes". Those dated from before the import.

**Cause.** The count began at the server's start, which is right only after a restart.

**Fix.** The sender keeps the count that it expects, which is the last one and its own writes since. Only an excess is a breach.

**Test.** `a_user_that_is_added_and_never_writes_is_fenced_and_is_no_breach`.

**Cost.** One `INFO` in each patrol.
