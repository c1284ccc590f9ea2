# 1508 Each shared link had credit for one more script

Subject: overload. Kind: bug. State: current.

The share of time for costly requests is now kept for each command of a node, and not for each link.

**Found** by a tester of the mended gateway (a model), as second-gateway-6. With [1347](1347-a-crowd-queued-on-a-gateways-shared-links.md), the bystander's median was good, but it still waited up to 14 s. The developer's one run of that case had passed.

**Causes, by reading.** Beside a crowd, a link gets far less than its tenth of the time, so it always had credit for the script at its head. That script then waited for a whole round of the crowd. And the prediction of a command's cost decays with each quick refusal, so in an overload few scripts counted as costly.

**Fix.** Every costly run for a gateway, on any link, is charged to its command. While a command has had over a tenth of the node's time, no shared link runs it. No prediction is used.

**Test.** The second half of `a_cheap_request_does_not_wait_behind_a_gateway_s_crowd_of_costly_ones`.

**Cost.** Cheap requests with the same command take links of their own too, for up to 3 s after a crowd.
