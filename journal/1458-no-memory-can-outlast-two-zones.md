# 1458 Writes in two zones cannot outlast one of them

Subject: failures. State: open.

No design keeps every key through a second zone's loss under `lost-rack rebuild` within the promised memory, and the partial ones save too little.

**Found by** a tester of failing hosts (a model), as hosts-4. This checks the argument of [1409](1409-two-bugs-that-need-a-redesign.md).

**The bound.** Zone C is away, and A and B take writes. Let clients overwrite every key meanwhile. C's pages then say nothing of any value. If the keys are to outlast the loss of B, A alone must hold them all, and the same goes for B. That is twice the data, where the promise is 1.7 times. So the setting has to give that failure up, or the writes, and `wait` is the other choice.

That leaves the keys that nobody has written, which is the tester's case. These were worked out on paper, for 4+2:

|option|what it saves|why not|
|---|---|---|
|Crowd a stripe only once it has refused a write.|An idle cluster.|A cluster with any load has written to every stripe within the 10 s. It would pass the test and help nobody.|
|Never mark a crowding heir whole, so that C's layers stay.|Nothing. One of C's two heirs is in B, so its layer is useless, and three places are left.|Every cold read would also be a decode, for as long as the zone is away.|
|Put both heirs in one zone, so that it has four places.|Half of the stripes. A third of the keys are lost, and not half.|It is no fix, and needs four hosts in a zone.|
|Have every holder record which pages any lane has changed, and decode the others from C's old pages.|The offsets at which no lane of the stripe has written.|Every write changes an index page, and a key is readable only through its index. Little would be left after minutes, for a new kind of decode that must never mix two ages.|

**Test.** `known_bug_a_zone_whose_lanes_were_rebuilt_does_not_help_when_a_second_is_lost`.
