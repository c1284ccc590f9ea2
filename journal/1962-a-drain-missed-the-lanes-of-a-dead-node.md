# 1962 A drain missed the lanes of a dead node

Subject: operating. Kind: bug. State: current.

The check of a drain now counts every place of every stripe, and applies to a node that is away too.

**Found by** a developer (a model), and by a tester of the operator's tools (a model), as steward-7.

**How it showed.**

1. Twelve hosts were 94% full, and a drain was refused. Just after a death, the same drain was accepted.
2. A drain that was refused at 109% was accepted while its node was being restarted. Over a third of new keys then got `OOM`.

**Cause.** The check added up the lanes that nodes reported, and nobody reports a lane whose heir has yet to begin. And it was skipped for a node that was away, in the belief that such a node no longer counted towards the limit. It counts for a week.

**Fix.** A place that is unreported or unfinished counts as the longest lane of its stripe, with the mean overhead of a lane's files. The check runs for every new drain.

To refuse every drain during a repair was not taken, since a repair that waits for a host could then block drains for good.

**Cost.** The estimate errs a little towards refusal during a repair. A dead node of a nearly full cluster cannot be drained until another has joined.

**Tests.** `a_drain_just_after_a_death_counts_the_dead_nodes_lanes`, `a_drain_is_refused_for_room_while_its_node_is_away_too`.
`a_drain_is_refused_if_it_would_take_the_room_for_rebuilds` had relied on the bug: its newcomer reported no lane, so a cluster at 100% could swap a host, which [1721](1721-a-drain-asks-the-nodes-own-rule.md) rules out. Its newcomer now reports, and the cluster is 99% full.
