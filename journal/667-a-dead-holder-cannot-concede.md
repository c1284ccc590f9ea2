# 667 A dead holder cannot concede

Subject: map. Kind: bug. State: open.

A parity need not. Open if it is an owner.

**How it showed.** At 3+3 on eight nodes, the store was set back in a partition, and neither side saved a write. One parity on the store's side then died, and the partition healed.
Five of the six lanes were intact, but the sides were never merged, and the keys of two lanes stayed refused.

**Cause.** The four nodes that are left on the store's side are no majority, so the other side may have won a vote. The store's side [concedes](641-a-side-that-concedes.md), but yielded only once each of its holders had reported that. The dead one never does.

**Fix.** Fewer than k parities need not report. One of them may have a lost map in which its side has won, but cannot use it. Only an owner confirms an epoch, and the owners that have reported can never take that map.
An epoch that only the lost timeline has needs k whole holders, and only those that have not reported can enter it. Layers and incoming copies count among them.

**What is left.** If [an owner](668-a-replaced-owner-had-not-conceded.md) dies so, the sides are still not merged unless it is restarted with its lanes. It may have learnt of a lost vote, and saved writes. Two ways out were weighed, and neither was built:

- The epochs that the parities have seen do not clear it. A vote begins no epoch, so they are the same whether it has run or not. Their tails might tell, but no controller is told those.
- An operator's word that it has stopped says nothing of what it saved before.

Of 3,000 random forks, in most of which a node dies, seven ended with keys refused.

**Tests.** `a_narrow_fork_is_merged_though_a_parity_on_the_stores_side_has_died`. Of what is left: `known_bug_a_narrow_fork_is_not_merged_if_an_owner_on_the_stores_side_has_died`.
