# 4904 The record excused a subscription's first channels

Subject: testing. Kind: bug. State: current.

The recorded check holds each channel to promise 9 from that channel's own answer on.

**Found by** reading, for k48. The excuse for any subscription made amid faults was gone already ([1328](1328-a-subscription-that-a-home-had-not-heard-of.md)), but a narrower one was left.

**Cause.** A subscriber sends eight `SUBSCRIBE`s, and was owed nothing until the last was answered. A fault can hold that one up for 1.5 s, or for good.

**Fix.** The record has the time of each answer. The episodes `messages` and `gateway-messages` passed once each with it. A record from before this change cannot be judged for missed messages any more.

**Test.** The subscription of the check's self-test now has a second channel that is never confirmed.
