# 4510 A crowd of patterns

Subject: clients. Kind: bug. State: current.

The homes are worked out once for each map, and subscriptions that wait together share their questions.

**Found by** full-1. With 72 masters and 2,730 stripes, 200 clients that each sent one `PSUBSCRIBE` held a node for 0.8 to 5 s.

**Cause.** Each subscription asked every owner, and each question searched the slot ranges for its owner, again at every tick. Each answer went over every listed lane.

**Fix.** `broker/homes.rs` keeps both sets of owners with the map. An answer goes over its own node's lanes. Up to 128 subscriptions with the same homes, in a row, share one round of questions. They may, since a turn announces all interests before it asks anything.

In the case, a `PING` now waits 5 to 10 ms, in three tries with a development build. What each change gains alone was not measured. A lone pattern still costs one message for each owner, since each must list it.

**Test.** `a_crowd_that_subscribes_to_a_pattern_shares_its_questions`.
