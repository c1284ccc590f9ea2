# 4514 SPUBLISH counted nobody

Subject: clients. Kind: bug. State: current.

`SPUBLISH` also counts each other node that has subscribers to the channel.

**Found by** studio8-6. After a move it answered 0 for a message that it delivered.

**Cause.** The subscriber had stayed at the former owner, and only the publisher's own node was counted.

**Fix.** The command reads the home's list. A script cannot wait for a census, so a node that keeps shard subscriptions asks each new owner to take it at once. The count can be 0 for the round trip that this takes. A node counts as one, since the list has no numbers, and to add them would cost a message for every subscription.

**Test.** `spublish_counts_a_subscriber_that_has_stayed_at_the_former_owner`.
