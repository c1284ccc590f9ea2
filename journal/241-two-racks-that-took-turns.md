# 241 Two racks that replaced each other for ever

Subject: failures. Kind: bug. State: current.

A stall keeps a node away whoever hears its other end.

**How it showed.** Two racks each had two hosts and a controller, and lost the path between them. They were replaced in turn four times a second, and the cluster was never protected.

**Cause.** Each controller heard only its own side. A stall kept a node away only if the controller heard its other end, so each took its own rack back and blamed the other.
With that mended they still changed places every 30 s: each dropped the other's nodes as silent, and those joined again as new ones.

**Fix.** A stall with any working member keeps a node away. And each controller now hears the other rack through peers ([242](242-nodes-heard-through-their-peers.md)), so all judge the same evidence, and none drops a node that is running.

**Cost.** None found.

**Test.** `two_racks_with_a_controller_each_that_lose_each_other_do_not_take_turns`.
