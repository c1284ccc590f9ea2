# 1409 Two bugs that need a redesign

Subject: failures. State: open.

A zone whose lanes were rebuilt cannot help after a second is lost, and a few large keys in each lane take too much parity.

Neither is fixed. The options below were reasoned about, and none was built.

## A zone that returns too late

**Found by** a tester of failing hosts (a model), as hosts-4. With [`lost-rack rebuild`](834-a-lost-zone.md), one zone was down for 16 s, a second was destroyed, and the first returned whole. Half of the keys were refused.

An heir that is whole drops its place's layers. To keep them helps only while the record of what they missed survives, and half of that record is with the heirs in the second zone.
After one saved write to a page, the stripe has three current places where it needs four, so no design brings that page back. The setting exists to take such writes. Pages that nobody wrote could be saved, if every holder recorded the pages that had changed. That is a new part of the protocol.

**Test.** `known_bug_a_zone_whose_lanes_were_rebuilt_does_not_help_when_a_second_is_lost`.

## A few keys in each lane

**Found by** a tester of the core under stress (a model), as stress-5. 1,350 hashes of about a megabyte, on eight nodes at 6+2, took 1.82x, of which parity was 0.67.

A parity is as long as its stripe's longest lane, and each lane had about two keys.

|option|why not|
|---|---|
|Form small clusters with fewer stripes|It moves the bug to larger values, and takes away the room to grow with no reshape.|
|Move slots between the lanes of a stripe, by their bytes|It is the real fix. But it copies keys, and cuts the slots into many more ranges.|
|Merge stripes when parity is over its share|The stripes that a small cluster formed with cannot merge.|

**Test.** `known_bug_a_few_keys_in_each_lane_take_too_much_parity`.
