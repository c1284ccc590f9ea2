# 1346 Beside old nodes, a gateway took no answer for yes

Subject: security. Kind: bug. State: current.

If a node of 0.2.0 does not know a question about rights, the gateway tries the thing itself.

**Found** by a tester of the mended gateway (a model), as mended-gateway-5. During an upgrade, a new gateway opened a user with `nopass` to the network, and ran `KEYS` for a user with `-@dangerous`.

**Cause.** An old node answers both questions with an error, which the gateway took for "has a password" and "is allowed". The changelog's order of the upgrade was no fix.

**Fix.** Beyond loopback, the gateway logs in as that user with a random password. For `KEYS` and `SCRIPT EXISTS`, it sends one node the command itself with an empty argument, and passes a `NOPERM` on. To refuse everybody beside old nodes would keep the upgrade from rolling.

**Test.** `a_gateway_beside_nodes_of_0_2_0_admits_no_such_user_and_checks_the_right_to_keys`.

**Cost.** Beside old nodes, a user's first login at each of the gateway's threads takes half a second, and leaves a failed login in that node's log.
