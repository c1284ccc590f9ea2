# 467 A dry run with no rights

Subject: security. Kind: bug. State: current.

A forbidden write only has its keys looked up.

**How it showed.** By reading. A write that was queued behind a cold request got its dry run, though its user might not make it. It was rolled back, but its value could be sampled for a dictionary.

**Cause.** Rights were checked only when a request really ran.

**Fix.** Such a request only has its keys looked up. That costs a restricted user a second check while its requests wait for pages.

**Test.** `a_write_that_its_user_may_not_make_gets_no_dry_run`.
