# 514 A reply for the request before

Subject: testing. Kind: bug. State: current.

The tests' client ignored an interrupted read.

**How it showed.** Once, `a_node_that_has_joined_outlives_a_controller_with_the_wrong_secret` got `MOVED` for a key that the same node had just seemed to serve. The map had not changed.

**Cause.** Probably the tests' own client, though the run left no proof. Its search for a key ignored a read that failed, and every later reply then belonged to the request before. A read with a timeout fails if a signal comes.
That fits the replies: the node would have owned the second key that was tried, and the `MOVED` was for the third.

**Fix.** An interrupted read is tried again, and any other error ends the search.

**Test.** `an_interrupted_read_pairs_no_reply_with_a_later_request`.
