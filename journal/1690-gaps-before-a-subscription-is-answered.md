# 1690 Gaps before a subscription is answered

Subject: testing. Kind: bug. State: current.

Every gap that a subscriber saw in twenty recorded episodes was of a message from before its `SUBSCRIBE` was answered.

A tester's checker (a model's) reports any missing message between two that have arrived. In twenty fresh episodes with gateways, it reported seven, in two episodes, and no other breach. Each had been published 0.18 to 1.14 s before the subscription was answered, and [promise 9](../docs/promises.md#9-a-subscriber-gets-each-message-in-order-or-is-disconnected) begins with that answer.

**Cause, by reading.** The request names five channels, and its answer waits for the slowest of their homes. The other channels deliver meanwhile, and their messages follow the answer. To drop those would hide the gap, but would cost messages to a program that publishes without waiting for the answer.

An earlier episode, seed 501, had one such gap and no record of the answer's time. Its `SUBSCRIBE` was sent while a host was cut off, and the gap was seen 21 ms after that host's lanes were given away. That fits the same cause, but does not prove it. Four more runs of that seed had no gap.
