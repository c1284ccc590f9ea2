# 576 A host was asked for that had been added

Subject: operating. Kind: bug. State: current.

With no store, a status says nothing of spare hosts.

**How it showed.** In a script of the case that [563](563-a-dead-holder-came-back-on-the-other-side.md) had left. A 2+2 stripe lost a holder and had no spare. One controller was then cut off from the store, and a node joined on the other side.
That controller went on saying `add a node`, and the simulator failed it with `NeedsNode`. It said the same while the new node was waiting for a store that took no change.

**Cause.** It counted the spare hosts in its map, which it could not bring up to date.

**Fix.** A controller whose store does not answer, or cannot be written, says nothing of spare hosts. Of a stripe that lacks a host it says that writes are refused, and to ask another controller or mend the store.

**Cost.** Meanwhile it does not warn that no spare host is left, or that a loss could not be repaired for lack of room. It does say that nothing can be repaired.

**Test.** `a_controller_with_no_store_asks_for_no_host_since_one_may_have_been_added`, with a partition and with a store that takes no change.
