# 4142 A pop outlived its timeout at a frozen node

Subject: clients. Kind: bug. State: current.

With no controller and a frozen node, a gateway gave no reply in a minute to a blocking command with a timeout of a second.

**Found** by floors9-3.

**Cause.** The gateway gives a frozen node's link up after 10 s. It took each such try for a wait for an element, and began its patience anew.

**Fix.** A try that begins after the command's timeout is no such wait.

**Cost.** None. The reply is an error, and still takes several tries of 10 s.

**Test.** `long_tries_do_not_keep_a_blocked_command_going_after_its_timeout`.
