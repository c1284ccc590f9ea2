# 751 Ready means that the next server may stop

Subject: operating. State: current.

A controller decides a node's `/readyz` with the check of `safe-to-stop`, and a node that is ready stays ready.

**Problem.** `/readyz` said yes once a node had joined. An orchestrator then stops the next server, whose memory volume dies with it. A separate check replaced ten nodes at 6+2 that way, with rebuilds of about 25 s, and lost 95% of the keys.
Under the real StatefulSet controller it lost 88%. With rebuilds of 3 s it lost none, which is why no small test had shown it.

**Options.**

|who decides|outcome|
|---|---|
|The node, by its own map (the prototype, c636b44d)|No key lost in that check, in 299 s. But the map that admits a node can still count on a predecessor that is frozen, or was at another address. It also hid the metric `stripewell_node_ready`, on which an alert depends.|
|The node runs `safe-to-stop`'s client in a thread|Not built. Each starting node would fetch the whole status ten times a second, so a restart of 960 nodes would stall the controller when it is needed most.|
|**A controller, on the node's own connection**|No key lost, in 300 s. All who ask share one status, which is composed at most every 100 ms, or every second at 1,000 nodes, and only while somebody asks.|

I measured both times once, on a busy machine. A node was ready after 18 to 30 s either way, which is its rebuild. The prototype had been thought to hang, but was only given 280 s. The orchestrator was a script: I did not run Kubernetes.

**Stale news.** The controller must see no obstacle for 1.2 s, counted from no earlier than the node's first heartbeat. The predecessor had ended by then.
`safe-to-stop` waited 0.5 s. That is too short if the controller stalls, since a status then trusts a heartbeat that is up to 1 s old. I found that by reading, and both now share the longer period.

**Staying ready.** If readiness followed the cluster's health, one death would take every node out of a load balancer. So it holds until the map drops the node.
The price is that a ready server says nothing of a later failure. The orchestrator may then stop one server beside that failure, but no second one.

**Forming.** Pods that start one at a time need a yes before there is a cluster. My first plan was to say yes whenever the controller had no map and no trace of one.
But a controller that has lost its store and its members file looks just so, until the old nodes find its new address, and a rolling update would run through them meanwhile.
So that yes needs the operator's word, as forming does: `--nodes`, or an `init --wait` that is still running. It does not last. The members of a cluster's first map are ready at once, having replaced nobody.

**Servers.** One probe is enough for several nodes, since the check is of every stripe. The systemd units are of `Type=exec` and have no readiness. Their script uses `safe-to-stop`.

**Tests.** `real/readiness.rs` has seven. I dropped three rules in turn:

|rule dropped|tests that fail|
|---|---|
|A node that has joined must still ask|six, both rolling updates among them|
|The period of 1.2 s|`a_node_that_joins_before_its_predecessor_is_missed_is_not_ready`|
|The operator's word before forming|`a_controller_that_has_lost_its_store_calls_no_node_ready`, and the test of servers that start one at a time|
