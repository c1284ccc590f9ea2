# 1762 Four ways for one test to fail

Subject: testing. Kind: bug. State: current.

The test of a nearly full cluster beside a paused parity node failed for reasons of its own set-up, and three of four are mended.

**Who found it.** The suite, once ([1110](1110-tests-that-starve-each-other.md)). The fixer of the checks (a model) ran `a_nearly_full_cluster_takes_new_keys_while_a_paused_parity_node_takes_its_lanes_back` 14 times on starved cores, and 10 times while random nodes were stopped for moments.

|failure|runs|cause|change|
|---|---|---|---|
|No node had only parities.|1 with stops|The nodes for parity also get a few data lanes, by the cluster's random id. Clusters formed with one to four nodes that had none, and moves after false alarms can take the last. To wait does not help, since that layout is at rest.|Another cluster is formed, up to three. That is decided before any fault, and an `OOM` until then still fails the test.|
|A write timed out after 60 s.|1 with stops|The client's routes were older than the choice of the node, and could name it.|The test takes a new client once it has chosen.|
|60 s after the pause, the last reply had been `TRYAGAIN`.|1 starved|After a refusal the client asks a random node for routes, and waits up to 60 s. The paused node was among its seeds.|It no longer is.|
|No lane was taken back.|2 starved, at a sixth of the usual speed|The writes outlasted the slowed rebuild of about 140 s, so nothing was left to take back.|None.|

The first fits the time of the suite's failure, about 40 s into the test. The second and third causes were read from the client's code, and fit the logs. The logs of the third cannot rule out a lane that refused writes for the whole minute. To look for that, a parity node was paused 90 times under such writes on starved cores, and no write took over 3.4 s.

**Wrong guesses.** An early `OOM` is far off: the test writes 90% of the capacity, and two runs that went on were first refused at over 99%. Nodes peaked at 65 of their 96 MiB.

The test's limits, writes and faults are unchanged. [2022](2022-writes-that-outlasted-a-slow-rebuild.md) has since mended the fourth.
