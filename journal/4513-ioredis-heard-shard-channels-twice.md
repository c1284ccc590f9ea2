# 4513 ioredis heard shard channels twice

Subject: clients. Kind: bug. State: current.

A node ends the shard subscriptions of ioredis's own subscriber connections when their slot leaves.

**Found by** studio8-1. After a join or a restart, socket.io's players heard every message twice, for good.

**Cause.** [A shard subscription lasts](902-what-libraries-made-of-subscriptions.md) when its slot moves. ioredis subscribes at the new owner, and counts on the old one to end the old subscription.

|option|verdict|
|---|---|
|End every one, as Valkey does.|The other libraries would lose messages at each move, and the released guide promises that they do not.|
|Drop the second copy.|Nothing says that two connections are one client.|
|**End those of connections that ioredis has named as its shard subscribers.**|Chosen.|

**Cost.** ioredis misses what is published until it has subscribed again, as with Valkey.

**Test.** `ioredis_is_told_that_its_shard_subscription_has_ended_and_hears_no_more`.
