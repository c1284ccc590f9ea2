# 1322 A gateway opened a user with no password to the network

Subject: security. Kind: bug. State: current.

An exposed gateway asks a node whether each login's user takes any password.

**Found** by a tester of rights and credentials (a model), as access-4. `AUTH local` with any password read every key, through a gateway beyond loopback with no `--insecure`.

**Cause.** The gateway tried only `default`.

**Fix.** The check of each login, which is repeated every second, now asks that. Only that user is refused, so the others go on working.

**Test.** `a_gateway_beyond_loopback_admits_no_user_that_takes_any_password`.
