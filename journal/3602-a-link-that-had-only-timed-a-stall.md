# 3602 A link that had only timed a stall

Subject: failures. State: current. Kind: bug.

A link searches for a relay before it is reported as stalled, whatever it has lately taken for its usual wait.

In seed 1000000001381, one link of a cut began to search after 0.84 s, and opened its detour 0.7 s after that. Meanwhile a controller had blamed its node. Both waits include the link's usual one, which was 0.69 s on a path of 5 ms.
The estimate bounds what one stall adds, but relative to the estimate so far. So a link that is seldom timed, and whose first answer follows a stall, keeps that for long.

|option|verdict|
|---|---|
|Ignore a first sample that is a stall.|A path that really is so long would never get an estimate, and repairs are paced by it.|
|Use only the wait of the median peer.|One slow path would be searched all the time.|
|**A link's own wait counts for up to 0.1 s, or up to the median's.**|The search then begins no later than the stall is reported. The seed passes.|

A round of a search also looked at every member of the cluster, which was [7% of a starved node's time](3202-four-thousand-real-nodes.md) at 4,000 nodes. The transport now lists its pod once for each map. That was not measured again.
