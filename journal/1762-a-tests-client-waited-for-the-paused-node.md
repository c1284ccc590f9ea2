# 1762 A test's client waited for the paused node

Subject: testing. State: current.

The test of a nearly full cluster beside a paused parity node could spend its whole minute waiting for that node, and its client now never asks it.

**Who found it.** The suite, once ([1110](1110-tests-that-starve-each-other.md)). The fixer of the checks (a model) made `a_nearly_full_cluster_takes_new_keys_while_a_paused_parity_node_takes_its_lanes_back` fail twice more.

|conditions|how it failed|cause|
|---|---|---|
|Random nodes were stopped for up to 0.15 s.|A write timed out after 60 s, while `status` showed every data lane on a running node.|The client's routes were older than the choice of the node to pause. After false alarms they can name that node.|
|Starved cores, in 1 run of 12|60 s after the pause, the last reply had been `TRYAGAIN`.|After a refusal the client asks a random node for routes, and waits up to 60 s. The paused node was among its seeds.|

Both causes were read from the client's code, and fit the times in the logs. The logs of the second cannot rule out a lane that refused writes for the whole minute. To look for that, a parity node was paused PAUSES times under the same writes on starved cores, and no write took over LONGEST s.

**The fix.** Once the node is chosen, the test takes a new client whose seeds are the other nodes. Its limits, writes and assertions are unchanged. The client's random choice never had a part in what the test judges.

**Wrong guesses.** An early `OOM` is far off: the test writes 90% of the capacity, and two runs that went on were first refused at over 99%. Nodes peaked at 65 of their 96 MiB.

**The first failure is still not explained**, since it seems to have come too early for a wait of 60 s. By its time it fits the search for a node with only parities. Clusters formed with two to four of those, and stops took one from four to one. The test has since waited for such a node.
