# 1760 A burst ended a slow node's time as a suspect

Subject: failures. Kind: bug. State: current.

A slow node in a noisy pod is now named even if bursts of traffic keep making it busy for a moment.

**Who found it.** The suite, on starved cores: `two_nodes_die_beside_a_slow_one_and_no_key_is_lost` waited 60 s in vain for its slow node to be named. The fixer of the checks (a model) traced it.

**How it showed.** A build logged the detector's state every 2.5 s. In a run that failed, the slow node was a suspect in every line, with waits of 150 to 270 ms. No transfer ran, and the pod was not congested.

**The cause.** The pod's other hiccups took 100 to 250 ms, so the suspect had to last for 20 s. But a busy node was not counted as a suspect at all, and its time began again. On starved cores the load comes in bursts, and each node has twice the median traffic several times a minute. The same can happen on noisy virtual machines, where such a node would slow its pod's writes for good.

**Wrong guesses.** [1555](1555-five-flaky-tests.md) blamed congestion, and the threshold at which a peer is late. Another guess was that a false alarm had begun a rebuild, which the test's low repair rate would stretch. The log showed none of those.

**The fix.** A suspect's time runs on while it is busy. It is still named only at a moment when it is not busy, as in a calm pod. A node counts as busy for 3 s after a surge, and its peers forget its delay after 2 s, so the end of a surge does not name it.

|rejected|why|
|---|---|
|Stop the clock while the node is busy.|It was busy for two thirds of one run, which would have taken a minute.|
|Judge traffic by a longer average.|A new hot key would have its node named before the average rose.|

**Test.** `on_noisy_machines_a_node_that_is_slow_between_its_bursts_too_is_named`, which fails without the fix. The test of real processes is unchanged. Side by side on starved cores, it failed 1 run of 12 without the fix, and none of 27 with it.

**Cost.** In a noisy pod, a node that was slow from a hot key for 20 s is named at once if it stays slow after that load has gone. It used to get 20 s more.
