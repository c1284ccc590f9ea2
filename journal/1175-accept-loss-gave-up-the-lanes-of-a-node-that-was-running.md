# 1175 accept-loss gave up the lanes of a node that was running

Subject: operating. Kind: bug. State: current.

`accept-loss` and `restore --lost` now call each node that the operator says has stopped, and refuse if a new process answers there.

**Found by.** A tester of the operator's tools (a model), as hosts-5. Entry 833 had left it as a limit.

**How it showed.** Two hosts were destroyed. A third was restarted on its whole directory, but could not reach the controller. `accept-loss --yes --silent-nodes-are-stopped` emptied about a fifth of the keys.

**Cause.** The operator's word was true of the old process. The controller waits 2 s for a new one to call, which is only a guess.

**Fix.** The command asks each such address for its controllers, unless the controller hears a node there. A process that answers and has no map has been started since.
The first version refused any node that answered. The whole suite then failed in the test in which an operator knowingly gives up a running owner that is cut off, so that is still allowed.
The finder suggested refusing whenever the port is open. But a hung process also has an open port, and an operator must be able to give that up.

**What remains.** A node that neither the controller nor the command can reach looks exactly like a stopped one. That is what the operator's word is for.

**Test.** `the_lanes_of_a_node_that_runs_again_out_of_the_controllers_reach_are_not_given_up`.
