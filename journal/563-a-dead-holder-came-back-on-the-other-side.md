# 563 A dead holder came back on the other side

Subject: operating. Kind: bug. State: current.

With no store, a status reckons with the dead, with layers and with moves.

**How it showed.** In scripts of the cases that [560](560-the-other-side-gained-nodes.md) had left, with 2+2 and 2+3. A controller with no store went on saying that nothing was lost, or that hosts could fail, after the other side of a partition had given the stripe to heirs and lost them.

**Cause.** It counted fewer than k holders on the other side. In one script a holder had been stopped before the partition, and was restarted there on its lanes. In another a move ended as the partition began, and its target was there.
With any code, it also called keys refused and spoke of `accept-loss`, when k dead holders had been restarted on the other side and were serving.

**Fix.** A place may be on the other side if the controller does not hear its holder, the target of its move or one of its layers, even one that it knows to be dead. Only a process that it hears on that node's port rules that out.
If k places of a stripe may be there, it claims nothing, however few holders it hears.

**Cost.** While the store is unreachable, `status` says `unknown` once k places of a stripe are like that, even if they have really failed. At 2+2 two deaths are enough. It lists no lost slots until the store is back.

**What was left.** Such a controller cannot know of nodes that join on the other side, and advised adding one until [576](576-a-host-was-asked-for-that-had-been-added.md).

**Tests.** `a_controller_with_no_store_reckons_with_holders_that_restart_on_the_other_side`, `a_controller_with_no_store_reckons_with_the_target_of_a_move`, `a_controller_with_no_store_calls_no_keys_refused_that_restarted_holders_may_serve`.
