# 522 A forgotten move and a narrow code

Subject: map. Kind: bug. State: current.

A stripe goes on without k of its holders only once half of the nodes know.

**How it showed.** In seed 2104607 a 2+2 stripe gave stale reads. A parity's move ended just after a partition began, and only the owners and the copy learnt of it. The store was then set back.
The other side was a majority, cancelled the move, and replaced both owners from the two old parities.

It needs no such race if a firewall rejects. The lesser side then takes the others for dead and replaces them, and **both sides save writes**. Real processes lost thousands so.

**Cause.** Any k revocations confirmed an epoch. With k under m+2 that can leave k whole holders to a fork, since a holder that is replaced may be alive.

No rule among a stripe's holders can do better. The owners cannot tell the partition from the deaths of both parities, which they must outlive. To keep waiting for a replaced holder was tried, and left the stripe unrepaired for good.

**Fix.** The other nodes decide, as the design tells. That replaces an earlier rule for the end of a move. A first version was broken four times:

|how|now|
|---|---|
|Two halves both ran, if the second controller had not seen the store go back.|A tie takes 2.5 s, and a controller that has heard a majority.|
|A drained node gave one side a majority, while the other counted a tie.|A drained node only breaks a tie.|
|Ten hosts lost two at a time, and the repaired ones still counted against the last four.|An absent node has a vote only while a stripe counts on it.|
|The two sides were never merged.|[588](588-a-narrow-fork-that-was-never-merged.md)|

**Cost.** None with k at least m+2, but for a few bytes in the map. Otherwise:

- Each change of a holder takes one more version of the map.
- A stripe that has lost k holders waits for the next heartbeats and that version, or 2.5 s if exactly half of the nodes are left.
- With fewer left, it waits until enough are restarted or drained. It used to go on. So it does with half, if the controller has been restarted since. At 2+3 on five hosts, m failures are enough for that.
- If k-1 holders fail just as a move ends, or the controllers fail just after replacing k, the stripe serves nothing while no controller can act.

The search that must miss the rule `layers-own-hosts` did so only if the controller planned within 3 ms of two deaths, and the further version moved that moment. It is still played. A search with the deaths at the end of each epoch was added, and misses the rule.

A node that was restarted could still vote on both sides, which is [594](594-a-node-that-voted-twice.md).

**Tests.** `a_move_that_the_store_forgets_gives_a_narrow_code_no_stale_read`, `a_narrow_code_gives_no_stale_read_if_the_store_forgets_a_move_and_a_replacement`, `the_lesser_side_of_a_rejecting_firewall_saves_nothing_under_a_narrow_code`,
`only_one_half_runs_a_narrow_code_though_no_controller_sees_the_store_go_back`, `a_drained_node_on_the_greater_side_counts_against_the_lesser`, `nodes_that_have_been_replaced_have_no_vote_on_later_failures`.
Of the cost: `known_bug_a_narrow_code_needs_a_controller_after_a_death_at_the_end_of_a_move`, `known_bug_a_narrow_stripe_waits_if_more_than_half_of_the_nodes_die_at_once`.
