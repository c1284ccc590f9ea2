# 5061 A full node let a left write run late

Subject: clients. Kind: bug. State: current.

A claim that fails stops its client's writes, whatever the reason.

**Found by** hangups10-2, in 2ce2ab4d.

**How it showed.** A node had all the clients that it may have. A pipeline that was left at a gateway then undid a write that was confirmed 0.5 s after its close.

**Cause.** [5050](5050-claims-keep-an-order-and-drop-nothing.md) took an agent that was turned away for no fault, and ran its writes with no claims.

**Fix.** That exception is deleted. **Cost.** At a full node, the slow writes of closed clients are dropped, as in 0.4.0.

**Test.** `a_left_pipeline_is_stopped_if_its_node_has_no_room_for_its_claims`.
