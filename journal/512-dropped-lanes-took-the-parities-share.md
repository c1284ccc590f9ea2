# 512 Dropped lanes took the parities' share

**How it showed.** On a starved machine, both tests of a parity node that returns to a nearly full cluster got `OOM` at 80% of its capacity. Their node had been away for a minute, in which heirs had finished two fifths of its lanes.
With a sleep of 45 s before the return, five runs of seven failed, each for a moment only.

**Cause.** The limit on a node's parities follows from how many the map gives it. The lanes that the map had dropped are kept until a controller confirms that, and were charged against the smaller limit meanwhile.

**Fix.** That limit is there so that heirs can hold every lost lane, and nobody inherits a dropped one. So such a lane counts only in the node's total. Nine runs of nine with such a sleep then passed.

**What is left.** The test of a paused node has failed once since, in the same way, on a loaded machine that kept its node away for 48 s. Seven more runs with a sleep did not show it, so the cause is unknown, and no test shows it at will.
The dropped lanes still count against the node's total, which is one suspect. It has not been seen with a node that was away for under 45 s.

**Test.** `a_dropped_parity_takes_memory_but_none_of_the_parities_share`.
