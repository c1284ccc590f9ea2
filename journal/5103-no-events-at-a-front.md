# 5103 A subscriber at a front heard no events

Subject: clients. Kind: bug. State: current.

A client that subscribed where its map showed a key heard 0 of that key's 10 events, and `SPUBLISH` did not count it.

**Found by** fronts8-11.

**Cause.** Events and the count are the owner's alone.

**Fix and cost.** [Fronts are off by default](5100-fronts-are-off-by-default.md). With them on, the bug stays: to send the events to fronts would double them for a client that listens at every master. The count could be mended by a round to all fronts for each message, which was not tried.

**Test.** `by_default_a_crowd_changes_nothing_that_another_client_sees`.
