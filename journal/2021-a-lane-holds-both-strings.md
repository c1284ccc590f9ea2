# 2021 A lane holds both strings

Subject: memory. Kind: bug. State: open.

Letting a long string's draft pass the limit on one lane ended the refusals of overwrites, but refused other clients' short writes instead, and was undone.

**Who found it.** A tester of values (a model), as a lead. [1853](1853-a-long-string-needs-room-beside-the-old.md) only weighed some options.

**How it showed.** On six empty nodes of 160 MiB, a string of 8 MiB was stored, and each overwrite got `OOM`.

**Cause.** 1853 took the need for room for both strings to be the bug. But Redis needs that too: with a `maxmemory` of 16 MiB, Redis 8.8 took a string of 8 MiB, and refused to overwrite it.
What differs here is the limit on one lane. It was 12 MiB on nodes that had room for about 80.

## What was built

- The bytes of a draft that only stand in for the old string may claim [an overdraft](1417-an-overdraft-for-workers.md) of a kind of their own. What the new string adds to the old is written first, within the usual limits.
- A holder raises only its limit on one lane for that, by at most one longest string. It never grants more than an heir keeps spare, or more than it has free besides.
- As with any overdraft, other writes cannot take the old string's room, and the lane is compacted at once. Meanwhile they wait, and are not refused.

## What was tried

On six such nodes, one string was overwritten 90 times, with and without pauses. All 90 were refused before, and none was with the change. Nor was any of 1,836 short writes to the same lane.

The harder case is eight nodes with six to eight such strings, some of whose parities are then near their limit. One string was overwritten every 1.5 s, beside about 5,000 short writes to all slots.

|build|overwrites taken, of 14|short writes refused|their longest wait, s|
|---|---|---|---|
|before|0, 0, 0|0, 0, 0|0.02|
|the draft may take all of a node's room|4|72|0.9|
|it leaves a sixteenth to other lanes|8, 2|1, 8|0.9|
|that, and its lane's other writes wait longer than it does|6, 8, 0, 6|0, 0, 0, 0|1.0|
|those, and only a write that was refused room waits|6, 2, 6, 2|0, 0, 0, 0|1.1|

**A wrong guess.** The first builds took 1.2 s for an overwrite that followed another, which we put down to freeing the old string. In fact a request that yields rolls back with the same abort as one that finds no room, and was held too.

|not built|why|
|---|---|
|A higher limit on every lane|By arithmetic, the lanes of a cluster that is filled through a few hash tags would no longer pack into its heirs.|
|The workers' overdraft, with a higher limit on a lane|In a full cluster, one client that retried an overwrite would use up the workers' allowance.|
|A higher limit on a node's parities too|That limit is what lets k+m hosts hold every stripe after two deaths.|

Eight nodes were also filled while such strings were being overwritten, and the strings' two owners were killed. The cluster was protected again in 2 s, and every string was right.

## Why it was undone

A tester (a model) who reviewed it found two regressions, as tried-core-2 and tried-core-3. Both come from one rule: an overdrawn lane lets nothing else grow, or the excess would become permanent.

|case|short writes to that lane: before|with the change|with two more patches|
|---|---|---|---|
|A string that takes 97% of the limit is overwritten with no pause.|548 taken|2 taken, 9 refused|206 taken, none refused|
|A transaction loses its watch while its string is staged. The draft then stays for 10 s.|none refused|265 of 360 refused|none refused, in three runs|
|The owner is killed during an overwrite, which also leaves a draft.|none refused|about half refused, over 10 s|not mended|

One patch had the next overwrite give way to the writes that waited. The other dropped a draft that its request had not linked. In one of its three runs, long writes were still refused afterwards, probably because a backlog had denied that removal.

The old bug refuses only the client that writes the long string, at once, and with a clear error. The change let that client shut others out, and would have needed a fifth patch for a crash. Commit 016f114e has it with the first four.

**What a fix would take.** A lane would have to count its drafts' bytes apart from its keys', in a way that an heir can read, and hold only the keys to its limit. That is a new field in a lane's format.
Even then, three strings of 8 MiB fill the parities of one such node in a pod of eight.

**Test.** `known_bug_a_long_string_cannot_be_overwritten_without_room_for_both`.
