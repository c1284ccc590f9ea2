# 1305 EVALSHA in a pipeline never ran

Subject: clients. Kind: bug. State: current.

A node skips what follows a missing script in its slot, and all of it is sent again with the body.

**Found** by a tester of the gateway (a model), as gateway-4. `EVALSHA` with `EXPIRE` of the same key behind it got `TRYAGAIN` in every round, for 18 of 20 keys.

**Cause.** The node said `NOSCRIPT` and ran the `EXPIRE`. The gateway then rightly would not send the script behind it, so the node never learned the script.

**Fix.** The two go as a [batch](1300-a-node-tells-a-gateway-what-has-run.md). If the gateway lacks the script too, `NOSCRIPT` is final and the skipped requests run. A script that declares no key has a wave to itself.

To load a script on each link before its first use was the tester's suggestion. It needs the right to `SCRIPT LOAD`, and a node can forget a script at any time.

**Test.** `a_pipeline_keeps_its_order_around_a_script_that_its_node_lacks`.
