# 1965 Reads of slots that are switching

Subject: protocol. Kind: bug. State: open.

A closed source that asks its targets whether they have switched could serve most reads in a disaster, but it brought expired keys back, and was not kept.

**Found by** the simulator ([1460](1460-three-outages-that-stay.md) and [1607](1607-three-bugs-that-lose-nothing-and-stay.md) only reasoned about it).

**Cause.** If half of the votes fail while slots are closed, their old owner cannot learn whether the switch has won. So it refuses reads too.

## The attempt

A target saves no write before k of its holders know of the switch. So after a second, the closed owner asked all those holders, at each tick, whether they still had its version. It ran a read that changed nothing, once enough had said so since the read arrived. That took two new messages and about a hundred lines.

Three scripts tried it, from 4+2 to 6+2:

- **Disasters.** Five of nine hosts die while the slots are closed, and the owner lives.
- **Splits.** The old owner and its parities miss the switch, with up to five other nodes. A client then writes to the target.
- **Expiry.** Only the new owner and its parities hear of the switch. The clocks differ by seconds, and a key expires at the new owner.

|holders that must answer|disasters in which the key is read|stale reads after a saved write|expired keys that came back|
|---|---|---|---|
|1, as a control|40 of 60|33 of 49|7 of 7|
|m+1|40 of 60|0 of 49|**7 of 7**|
|k|10 of 60|0 of 49|0 of 7|

With m+1 the known bug's test passes. But m+1 holders of a target can show that a key has expired, by a floor, though they can save nothing. The source knows nothing of that floor. With k no answer was wrong, but the test still fails, since a disaster seldom leaves k.

## Why it was not kept

A target could refuse to raise a floor until its first epoch with slots is confirmed. By reading, a second patch is needed too: an owner that first hears of its lane in the very version of the switch takes that epoch for confirmed.
Neither was built. The search has no reshapes, so it could not vouch for them, and a mistake would turn refused reads into wrong ones.

Reading for this attempt found [1961](1961-a-cache-outlasted-a-switch.md).

**Test.** `known_bug_slots_that_are_switching_cannot_be_read_while_half_of_the_votes_are_lost`.
