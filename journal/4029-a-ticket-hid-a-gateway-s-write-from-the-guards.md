# 4029 A ticket hid a gateway's write from the guards

Subject: clients. Kind: bug. State: current.

The guards now judge the command behind a ticket.

**Found by** seed 138 of `no_left_write_undoes_a_later_one_by_any_path`.

**How it showed.** A gateway gave a link up in a fault, and its reset was lost. The write that had waited on that link ran later, and undid one that its client had sent to the node.

**Cause.** A gateway's tickets order nothing against other paths, so its writes need the node's guard against late ones. That guard asked whether the next request may write, and got the answer for `ONCE`, which does not.

**Fix.** The ticket is taken off first. **Cost.** After an outage between a gateway and a node, a link's first write waits two round trips for a probe.

**Test.** `a_node_drops_a_held_write_of_a_link_that_has_closed_though_it_has_a_ticket`.
