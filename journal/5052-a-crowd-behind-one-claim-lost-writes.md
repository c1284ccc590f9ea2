# 5052 A crowd behind one claim lost writes

Subject: clients. Kind: bug. State: current.

A crowd that waits for one key's claim is no overload, and its writes all run.

**Found by** last9-2.

**How it showed.** 1,000 clients a second incremented one key and closed, while a stranger's left scripts held that key. 1,165 to 2,841 of 6,000 ran.

**Causes.** There were three.

1. Each waiter claimed the key in turn, more slowly than new ones came.
2. The key counted as hot. The hot line takes as many connections as keep a turn short, and the stranger's scripts made every turn long. So it took one a turn, the rest starved, and the node began to refuse. With the first cause mended, 3,249 of 6,000 still ran.
3. A gateway took closed clients whose pipelines waited for clients that outran it, and refused them.

**Fix.** [5050](5050-claims-keep-an-order-and-drop-nothing.md) for the first. Writes skip the hot line while a node has claims. A gateway's surveys leave out clients that have sent their last request. And a write that waits for a claim on a whole slot now joins the line of its own key, so that it keeps its place with no agent.

**Cost.** While a node has claims, a crowd that writes a hot key can delay its other keys. Each waiter still takes a connection at its node.

**Tests.** `a_crowd_that_leaves_writes_of_one_key_behind_a_claim_has_them_all_run_soon` and `a_write_that_waits_for_a_claim_on_its_slot_is_ahead_of_later_ones`. The second and third causes were shown only on real processes.
