# 1314 A forbidden WATCH was answered with OK

Subject: clients. Kind: bug. State: current.

Only a refusal of the slot breaks a watch in silence.

**Found** by a tester of leads (a model), as leads-17. A second `WATCH` of a forbidden key got `OK`, and all of 100 transactions then got null.

**Cause.** Any error was taken for a sign that the slot had moved.

**Fix.** Other errors are passed on, and leave the first watch as it was.

**Test.** `a_gateway_s_client_keeps_no_right_of_its_former_user`.
