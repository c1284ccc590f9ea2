# 1502 A message to all members left a newcomer out

Subject: clients. Kind: bug. State: current.

A node that has lately sent a message to every member tells each new member of a gap.

**Found** by a developer (a model), in seed 91005885. A `SUBSCRIBE` was answered 0.3 ms after its node had joined. The channel's lane was halted, so the publisher's node sent to all members of its map, which was one version behind.

**Cause.** A home's answer names a version that has all its subscribers' nodes. With no home, nothing does. [1328](1328-a-subscription-that-a-home-had-not-heard-of.md) covers only a publisher that is behind for long enough to be called silent.

**Options.** A new node could have its first subscriptions wait for every member. That opens a link to each, and lets any slow member hold up every subscriber of a restarted node.

**Fix.** For 10 s after such a message, its sender tells each member that appears in its map of a gap. That usually arrives before the newcomer has any subscriber.

**Test.** `a_newcomer_s_subscriber_is_closed_if_a_message_to_all_members_has_left_it_out`. It gives up a home that is out of reach, and so its `PUBLISH` begins before the subscription: a halted stripe would leave its small cluster no quorum for the join.

**What remains.** The gap goes untold if the sender also ends before it gets that map.
