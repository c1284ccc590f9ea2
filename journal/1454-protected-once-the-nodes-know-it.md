# 1454 Protected once the nodes know it

Subject: map. Kind: bug. State: current.

`status` calls a rebuild or a drain finished only once most voters have the version that ends it, so m further failures then always leave a quorum.

**Found by** the simulator, as seeds 8100795 and 50003312. [922](922-two-seeds-judged.md) and [1120](1120-a-forgotten-change-is-taken-from-a-voter.md) left the case of a controller with no record.

**How it showed.** The status said `protected`, or that a node was drained. The controller died with its record before any node had that version, the store was set back, and m more nodes died. Their keys were refused until an operator ran `accept-loss`.

**Cause.** The end of a rebuild or a move passes a vote on, and the status counted on that as soon as the store had it. But the store is the one part that the design does not trust to remember.

|option|verdict|
|---|---|
|Let the survivors finish a change that they have all accepted.|Unsafe. The missing voters are a majority of the old version, and may have chosen another.|
|Tell the voters that a change has won, and only then store it.|It costs a round trip, and helps no more keys. A controller that dies just before that leaves the same survivors with the same votes.|
|**Count on the new holder only once most voters have the version.**|Built, in `passed_votes.rs`.|

922 had turned the last option down, as moving the limit without helping a key. But every design has a moment before which the first failure still counts. The fault was to announce that moment too early, to an operator or to `safe-to-stop`, which may then cause the next failure.
Any failure that the stripes survive leaves a majority of the new voters, and two majorities share a node. So some survivor has the version, and a controller takes it from there.

The simulator's oracle still ends a failure when the store has the version, which is stricter than the promise. A seed can therefore still report this history.

**Tests.** `once_a_cluster_is_called_protected_m_more_may_die_though_store_and_controller_forget_it` and `once_a_node_is_called_drained_m_more_may_die_though_store_and_controller_forget_it`. They strike within 10 µs of the claim, where the two former known bugs struck at the store's write.

**Cost.** `protected` and `drained` come up to one heartbeat later.
