# 1345 A client could send the gateway's own ping

Subject: security. Kind: bug. State: current.

The ping that needs no right now names its link's random number.

**Found** by a tester of the mended gateway (a model), as a lead. A user with `-ping` got an answer to `PING gateway:x`.

**Cause.** A node [exempts a gateway's own pings](1313-users-needed-rights-to-the-gateways-own-commands.md), and knew them by a fixed prefix. The gateway forwards its clients' pings on the same links.

**Fix.** The prefix includes [the link's number](1342-a-link-follows-the-link-that-it-replaces.md), which no client sees. A command of its own would be plainer, but a subscriber in RESP2 may send only `PING`.

**Test.** `a_user_needs_no_right_to_the_commands_that_a_gateway_adds`.

**What remains.** A gateway has no credential of its own. So a user who reaches a node can declare a link itself, and then ping and read the slot map.
