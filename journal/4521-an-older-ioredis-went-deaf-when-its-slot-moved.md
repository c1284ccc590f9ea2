# 4521 An older ioredis went deaf when its slot moved

Subject: clients. Kind: bug. State: current.

A shard subscriber of ioredis before 6.2 is closed when its slot leaves.

**Found by** packages9-5, in the fix of [4513](4513-ioredis-heard-shard-channels-twice.md). After a drain, eight of eight clients of ioredis 5.11.1 stayed connected and heard nothing more.

**Cause.** That fix took a connection's name for proof that its client reads the map at an unasked `sunsubscribe`. Version 6.2 does, and 5.11.1 has the same name and does not.

|option|verdict|
|---|---|
|Leave older versions subscribed.|They hear every message twice once they have read a new map.|
|Close every version.|All read the map when a connection ends. But the connection's other channels get a gap too, which 6.2 does not need.|
|**Close all but the versions that are known to heed the notice.**|Chosen. A client that names no version is closed.|

**Cost.** A planned move closes those connections, and they miss messages until they have subscribed again.

**Test.** `an_ioredis_that_would_ignore_the_end_of_its_shard_subscription_is_closed`.
