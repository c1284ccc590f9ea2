# 1720 Drained nodes counted as room

Subject: memory. Kind: bug. State: current.

A node stops counting towards its pod's limit on writes as soon as it is drained.

**Found by** a tester (a model) who reviewed [1418](1418-a-drain-took-the-room-for-rebuilds.md), as second-protection-2. 0.2.0 has it too.

**How it showed.** Two of ten hosts were drained, and kept running. The other eight took 42,800 keys, where eight hosts take 31,200. Once the two had stopped, one death left half of the stripes degraded for good.

**Cause.** The limit counted every member that was up. The reserve for racks made the same mistake, and took a drained node for one that could inherit lanes.

**Fix.** Both count only the members that stay. The reserve then sees a draining node's lanes as lost ones, which is right, since the same nodes will get them.

|a drained node stops counting|verdict|
|---|---|
|once it holds no lane, as the tester suggested|A drain can take an hour, in which writes could take the room that it was accepted on.|
|**at once**|The limit in force is then the very one that [the drain was judged by](1721-a-drain-asks-the-nodes-own-rule.md).|

**Cost.** `status` shows a cluster as fuller from the start of a drain.

**Test.** `drained_nodes_that_still_run_do_not_count_towards_the_limit_on_writes`. The tester's case passes.
