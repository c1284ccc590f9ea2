# 1313 Users needed rights to the gateway's own commands

Subject: clients. Kind: bug. State: current.

On a gateway's link, every user may read the map and send the gateway's pings.

**Found** by a tester of the gateway (a model), as gateway-9. Without `+cluster|slots` most writes failed on a healthy cluster. Without `+ping` a subscriber hung.

**Cause.** The gateway sends both with its client's login, and ignored `NOPERM`.

**Fix.** A node allows them on a declared link. `MOVED` tells the same addresses to any user. A client's own `PING` still needs its right, since the gateway's has a prefix.

**Test.** `a_user_needs_no_right_to_the_commands_that_a_gateway_adds`.
