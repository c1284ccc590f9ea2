# 3401 A cut-off node called itself overloaded

Subject: overload. Kind: bug. State: current.

While a peer is out of reach and the map still calls it up, no wait for a lease or a save counts as a queue.

**Found** [from outside](2960-an-attempt-to-break-overload-and-restarts.md). No release had it.

**Cause.** A wait for peers counted as load for its first 0.6 s, since busy peers are slow too. At a cut-off node each connection's requests time out together, and the next one begins a new wait. The connections are out of step, so some three of them always seemed to be outrunning the node.

**A wrong guess.** The first fix let a short wait inherit the cause of its connection's last one. It changed 551 refusals to 524, since a backlog ends between the two. The evidence is the node's, and not a connection's.

A peer that has been judged does not count. Waits for cold pages in a rebuild can therefore still show an overload.

**Test.** `a_node_that_is_cut_off_from_its_peers_does_not_call_itself_overloaded`.
