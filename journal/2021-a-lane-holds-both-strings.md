# 2021 A lane holds both strings

Subject: memory. State: current. Replaces: 1853.

The draft of a long string may pass the limit on one lane by as much as it will free, so an overwrite is refused only if a node is nearly full.

**Who found it.** A tester of values (a model), as a lead. [1853](1853-a-long-string-needs-room-beside-the-old.md) only weighed some options.

**How it showed.** On six empty nodes of 160 MiB, a string of 8 MiB was stored, and each overwrite got `OOM`.

**Cause.** 1853 took the need for room for both strings to be the bug. But Redis needs that too: with a `maxmemory` of 16 MiB, Redis 8.8 took a string of 8 MiB, and refused to overwrite it.
What differs here is the limit on one lane. It was 12 MiB on nodes that had room for about 80.

## The fix

- The bytes of a draft that only stand in for the old string may claim [an overdraft](1417-an-overdraft-for-workers.md) of a kind of their own. What the new string adds to the old is written first, within the usual limits.
- A holder raises only its limit on one lane for that, by at most one longest string. It never grants more than an heir keeps spare, or more than it has free besides.
- As with any overdraft, other writes cannot take the old string's room, and the lane is compacted at once. Meanwhile they wait, and are not refused.

## What was tried

On six such nodes, one string was overwritten 90 times, with and without pauses. All 90 were refused before, and none is now. Nor was any of 1,836 short writes to the same lane.

The harder case is eight nodes with six to eight such strings, some of whose parities are then near their limit. One string was overwritten every 1.5 s, beside about 5,000 short writes to all slots.

|build|overwrites taken, of 14|short writes refused|their longest wait, s|
|---|---|---|---|
|before|0, 0, 0|0, 0, 0|0.02|
|the draft may take all of a node's room|4|72|0.9|
|it leaves a sixteenth to other lanes|8, 2|1, 8|0.9|
|that, and its lane's other writes wait longer than it does|6, 8, 0, 6|0, 0, 0, 0|1.0|
|**those, and only a write that was refused room waits**|6, 2, 6, 2|0, 0, 0, 0|1.1|

**A wrong guess.** The first builds took 1.2 s for an overwrite that followed another, which we put down to freeing the old string. In fact a request that yields rolls back with the same abort as one that finds no room, and was held too.

|not built|why|
|---|---|
|A higher limit on every lane|By arithmetic, the lanes of a cluster that is filled through a few hash tags would no longer pack into its heirs.|
|The workers' overdraft, with a higher limit on a lane|In a full cluster, one client that retried an overwrite would use up the workers' allowance.|
|A higher limit on a node's parities too|That limit is what lets k+m hosts hold every stripe after two deaths.|

Eight nodes were also filled while such strings were being overwritten, and the strings' two owners were killed. The cluster was protected again in 2 s, and every string was right.

**What is left.** A node that is within one string of a limit on its sums refuses the overwrite. In these runs `status` called the fullest node at least 85% full. In a pod of eight nodes of 160 MiB, the parities of three strings of 8 MiB are enough for that.
Collections that are stored over others get no such room.

**Cost.** A third kind of claim, in protocol version 3. Below that version nothing changes. An overwrite that follows another at once took up to 0.24 s. One that is refused can hold up its lane's other writes for a second.
A lane that is lost during an overwrite can be twice as long as the limit, which is harder to place.

**Tests.** `a_long_string_is_overwritten_in_a_lane_that_has_no_room_for_another` and `a_replacement_leaves_room_for_other_lanes_and_fits_on_an_heir`.
