# 1721 A drain asks the nodes' own rule

Subject: operating. Kind: bug. State: current.

The limit on writes has moved to a crate of its own, and a controller runs it on the map that a drain would make.

**Found by** a tester (a model) who reviewed [1418](1418-a-drain-took-the-room-for-rebuilds.md), as second-protection-3.

**How it showed.** Twelve hosts that were 75% full were drained to nine with no warning, and then refused 55% of new keys. Ten small hosts at 94% did the same after one drain.

**Cause.** The controller had a formula of its own, since it may not depend on `node`. That knew nothing of groups, racks, unequal hosts, or what state files take beyond their lanes.

**Fix.** The formula is gone. `capacity` has the nodes' code, and the controller asks it what a slot may take once the node is marked as draining. It compares that with the lanes and files that the nodes report.

|option|verdict|
|---|---|
|Place the drained lanes on trial, and check every node's limit|Not built. One node's limit takes a dozen passes over the map, so a thousand would stall the controller. And a greedy trial is less even than the moves will be.|
|**Ask one node in each of a pod's four smallest racks**|Nodes differ in what a slot may take only by their racks' reserve.|

So it is the mean node that is judged. After a drain to 99%, the fullest may refuse some writes, though there is room for rebuilds. A tmpfs that is smaller than `--memory` is not allowed for.

**Cost.** A cluster that is full to the last byte, overdraft included, cannot swap a host for an equal one: the tester's case of that now gets "102% full". The swap would have left it refusing every write. Delete a few keys, or add two hosts.

**Test.** `a_drain_is_refused_if_and_only_if_the_data_would_pass_the_limits_that_it_leaves`.
