# 4104 Any user closed every subscriber

Subject: clients. Kind: bug. State: current.

`GATEWAY GAP` asked for the right to `PUBLISH`, but not for a channel.

**Found** by rights8-4: a user with no channel closed six subscribers of six.

**Cause.** Any user may declare a gateway's link, and a gap closed all of a node's subscribers.

**Fix.** A gap carries the patterns of the channels on which its user may publish, and closes only subscribers that could get such a message. A user with none gets `NOPERM`. To have a gateway prove itself would need a new credential for each. To allow gaps only with `&*` would let a limited user's messages pass each other.

**Cost.** A new message of version 5. Until the cluster's version is raised, a user with some channel can still have all subscribers of other nodes closed.

**Test.** `a_gap_closes_only_the_subscribers_that_its_user_could_publish_to`.
