# 1189 A scrub forgot the damage of a node that restarted

Subject: operating. Kind: bug. State: current.

`scrub` said that every page was sound after it had repaired one, if that node restarted before the end.

**Found by.** A tester of the operator's tools (a model), as runbook-9.

**Cause.** It subtracted the first counters from the last, and a restart resets them.

**Fix.** It adds up the gains at every look. Damage that a node finds in its last second, and never reports, is still only in that node's log.

**Test.** `damage_stays_counted_when_its_node_restarts`.
