# 1328 A subscription that a home had not heard of

Subject: clients. Kind: bug. State: current.

A subscription is refused at a node that takes no messages, and closed later if a living home could not be told of it.

**Found** by a tester of leads (a model), as leads-8: a node that had not joined answered `SUBSCRIBE` after its timeout, and the subscriber missed five answered messages. Promise 9 had an exception for the same thing in a partition, and the recorded check's X36 had excused 691 messages.

**Cause.** The reply to a subscription was released after 1.5 s whether or not the homes of its channels knew of it. A former home that still answered lookups by an old map was not asked at all, unless the topic was a pattern.

**Options.** To refuse every subscription while any home is out of reach would refuse all patterns for as long as a dead node is in the map, just when its subscribers are reconnecting. A dead home misleads no publisher. Only a home that is cut off does, and nobody can tell the two apart at first.

**Fix.**

- A node that would refuse `PUBLISH` refuses `SUBSCRIBE` with the same error.
- A subscription whose confirmation times out is closed, and not answered.
- Former homes are asked too. A subscription that one of the homes could not be told of is answered, and remembered in `broker/doubts.rs`. It is closed once that home is back, or has ended.

The stricter simulator then found three more ways. In seed 653 the home was replaced while the subscription waited for it, so the present home now counts among the former ones. In seed 853 the subscriber's node had joined while the home was cut off, and so neither knew of the other: `broker/strangers.rs`. Seed 6093 showed that a first guess was wrong, by which a home that turns out dead has misled nobody: it had answered a lookup first.

**Tests.** `a_node_that_has_not_joined_takes_no_subscription` and `a_subscriber_that_a_former_home_could_not_be_told_of_is_closed_when_that_is_back`. The simulator now holds every subscription to the promise from its answer on, and X36 is gone.

**Cost.** A client that subscribes while a home is paused is closed once when that home is back.
