# 1605 Why a zone that was away cannot help

Subject: failures. State: open.

Under `lost-rack rebuild`, no design within the promised memory keeps every key through a second zone's loss, and the best partial one would save almost nothing.

**Found by** a tester of failing hosts (a model), as hosts-4. This proves the bound of [1458](1458-no-memory-can-outlast-two-zones.md), and measures its best option.

## The proof

Take any store in zones A, B and C, with D bytes of values that do not compress. Suppose that it saves every write while C is away, which is all that the setting is for. Suppose too that it loses no saved write if A or B is then destroyed, and C returns.

1. Let C go away, and let clients then overwrite every value. There are 256^D such histories, and C's memory is the same in all of them.
2. If B is destroyed, A and C must tell those histories apart. C's memory cannot, so A's memory differs between any two. For nearly all of them it takes at least D bytes.
3. The store cannot know which zone will be destroyed, so the same holds for B.
4. A and B therefore take 2D together, even if C counts for nothing. The promise is 1.7D.

Nothing here depends on the code, the placement or the protocol. With a share f of the values overwritten, the same steps give 2fD for those, and the rest still needs 1.5 times its size. So all three zones pass 1.7D at f = 0.4, and a store could at best take writes until then. That is `wait`, only later, and it needs a second way to store each key.

## What the pages that nobody wrote would save

C's old pages could still decode the offsets at which no lane of the stripe has changed. To measure that, we filled four real keyspaces with 50,000 strings each, of 100 B to 4 KB. We overwrote random keys with values of new sizes, and then read every key of one lane through a memory that refused each changed page.

|keys overwritten in each lane|keys readable|if the lane's first page were given too|
|---|---|---|
|1|0|99.7%|
|0.1%|0|87%|
|1%|0|11%|
|5%|0|0.3%|

Every write of a new size changes the first page, which every read needs. Even with a new format that avoids this, changed pages of the index hide nearly all keys. At Kestrel's rate, spread evenly, 1% of the keys are written in about a minute, which is less than the rebuild takes. Uneven traffic would do better, and was not measured.

What is left is a stripe that takes no write at all for as long as its zone is away. Its layers could be kept, by a new state of a place. That would pass the test below and help no cluster that has a use for the setting, so it was not built.

**Test.** `known_bug_a_zone_whose_lanes_were_rebuilt_does_not_help_when_a_second_is_lost`.
