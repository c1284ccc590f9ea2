# 772 The vote's faults in the recorded check

Subject: testing. State: current.

Four episodes aim at the vote, and the check finds a fork from outside by putting marks on the map.

**Problem.** The episodes that set the store back judged only keys. With the vote, the fork itself is a breach, though it may cost no key in a short run.

|episode|faults|
|---|---|
|`voters`|Up to m voters die, or return empty or on old copies, while any number are paused, restarted or cut off.|
|`voter-rack`|Most votes are paused, and no change may be confirmed. Then the rack with the most votes is lost, and the map must still change.|
|`voter-split`|A bare majority votes. The store and up to m of that majority then forget it, and join the minority and new controllers.|
|`mid-vote`|Each controller is killed when its proposal has reached few voters, when few votes have reached it, or when it cannot reach the store.|

## Seeing a fork

**The first rule was empty.** It looked for two maps with one version, and passed everywhere, at d1a272ec too. With `hear-majority` planted away, `voter-split` really forked, and the rule still saw nothing: a version is a time of day, so no two are equal.

Now each change of the repair rate has a value of its own, and a later version must not show an earlier mark. A new mark would hide a fork, so each controller first makes a version that changes nothing, and that is looked at.
With the same planted bug and seed, this rule finds the fork. The other planted bugs of the vote were not tried here, since the scripted tests and the simulator catch those.

Two more things had hidden the minority. The operator could not reach its controller, which is now asked from its own machine. And on busy cores etcd's election could outlast the split, so the episode now waits for it.

## Codes with k at most m

`init` refuses these, so their episodes moved to other layouts, with the same faults and rules. What mattered was whether the lesser side of a split can hold a whole stripe, and how many hosts are spare.

|was|is|
|---|---|
|2+2 on 4 hosts, and 3+3 on 6|3+2 on 5, and 4+3 on 7|
|2+2 on 9 or 10|3+2 on 11 or 12, 2+1 on 7 or 8, and 4+3 on 15|
|2+2 on 6, 7, 8 and 12|3+2 on 7, 9, 9 and 13|
