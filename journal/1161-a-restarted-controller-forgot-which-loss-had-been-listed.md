# 1161 A restarted controller forgot which loss had been listed

Subject: operating. Kind: bug. State: current.

A controller that has not seen a loss begin now assumes that a shorter list was shown, so a command with no `--list` shows the new list and refuses.

**Found by.** A tester of the operator's tools (a model), as operator-10.

**How it showed.** Three hosts were gone, and the operator listed the loss. The controller restarted, and a fourth server stopped with its directory whole. `accept-loss --yes --silent-nodes-are-stopped` gave up the fourth server's keys too.

**Cause.** The last list that was shown is only in memory, and its absence was taken to mean that none had been shown.

|option|verdict|
|---|---|
|Store the list in the map.|A cluster with a loss may have too few voters to store anything.|
|Always refuse a first run with no list.|It would break the runbook's scripts in the common case, where the controller knows that no list was shown.|
|**Remember whether this controller has seen the cluster with no loss.**|Only then does it know of every list. Otherwise it agrees to nothing unlisted.|

The first attempt looked only at the controller's first map. With seven of twelve nodes gone the loss cannot be stored, so that map looked healthy. A controller is now sure only once it has also heard most nodes.

**What remains.** A tester of this fix (a model) paused a second controller during the listing, with the same result, as mended-move-9.
Counting a stall like a restart was written and dropped unrun. A controller that wakes first sees its old, healthy map, and so is sure again. It would also refuse scripts after any stall of 0.2 s, and still miss a controller that is cut off.
Only the second option closes this for good, and would make `Witness` needless. It is a known issue.

**Test.** `a_controller_that_may_have_forgotten_a_list_lets_nothing_be_given_up_without_a_new_one`.
