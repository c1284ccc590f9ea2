# 1022 A node at a new address counts once

Subject: map. State: current.

A node that returned at a new address before its old process was missed counted twice, which moved lanes for nothing.

**How it showed.** A new test killed eight nodes, and started them on their state directories at other ports, as Kubernetes does with pods. All 96 lanes resumed at once. Then the controller moved 30 of them.

**The cause.** A newcomer cancelled a departure only if that was recorded already. Here the old processes were missed 0.4 s after the new ones had joined. So the pod seemed to have sixteen nodes, eight of them lately lost, and was cut into groups.
Those departures would have lasted a week, and the pod's limit on writes counts them too.

**The fix.** A node is no departure if another process has taken up its pages, or if it holds nothing and its host has a living node. And a pod gets no further group while any member is unheard or has lanes to take back.

The first version counted only the groups that had stripes, and so dissolved the others whenever a node was unheard. Two scripts of the simulator caught the moves that followed.

A partial return on a host of several nodes can now cancel one departure too many. By reading, that only lowers the limit on writes a little early.

**Test.** `nodes_that_all_return_at_new_addresses_resume_their_lanes`.
