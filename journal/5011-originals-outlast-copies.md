# 5011 An original outlasts its twin's copies

Subject: failures. Kind: bug. State: current.

The two oldest copies of a recording stay in the map for as long as their pages may exist.

**Found by** zones10-2, as a regression of [5000](5000-a-recording-is-copied-again.md). One recorder's pages were damaged, its twins were paused for 9 s each, and a holder was destroyed. 50 to 75% of the keys were then beyond repair.

**Cause.** A paused twin's pages were dropped as soon as a copy of the other recorder's was finished. Both absent places then descended from one host, which undid [4305](4305-one-source-for-each-host.md).

|option|verdict|
|---|---|
|Make no copies.|That brings back the loss of 5000, which needs no damage.|
|Keep every absent copy.|A layer has room for four, and later copies add nothing that their source lacks.|
|**Keep the two oldest, and prefer them as the pair.**|Built. One that comes back is the source again, and the copy that stood in for it is dropped.|

An original is given up if its node has ended and either kept no lanes or has a successor without them. It also makes room for a fifth copy, if no other absent one can or the new one is on its host.

**Cost.** A silent recorder stays in the map until the outage ends, and counts in the map's rule. So an heir may be placed beside the two present copies, which are then too few until a third is made. If the two oldest do not keep the rule by themselves, a third stays beside them.

**What is left.** If a first recorder is gone for good, or away during the return, its twin's host is the source of both places, as in 4305.

**Test.** `a_recorder_that_comes_back_still_has_its_copy_in_the_map`.
