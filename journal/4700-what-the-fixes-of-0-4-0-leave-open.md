# 4700 What the fixes of 0.4.0 leave open

Subject: testing. State: open.

The recorded check after entries 3970 to 4610, and the leads that have no test yet. [The known issues](../docs/known-issues.md) have the bugs that were shown.

## The recorded check

An independent recorder played eight episodes on a release build of c63d83b5, on busy cores. They had 154 faults and operator's actions, one lost zone, and one rolling upgrade from 0.4.0 that stayed at cluster version 4. No key was lost or stale, no write ran twice or late, and every planted fault was caught.

One episode had a breach. A subscriber got two scripts' messages for one key in reverse, after two hosts had been cut off. The scripts were sent to different nodes. A record of 0.4.0 had shown that once too. [4902](4902-two-owners-messages-crossed.md) has a cause.

One of eight earlier episodes had three needless `UNCERTAIN`s at a gateway, for lost watches. That is not traced either.

The case of stress8-6 took 1.712x on that build, with tickets and 186 MB a node at 6+2. It had passed on an earlier one, so its margin is too small.

## Seeds

Of 5,000 seeds on a build from midway, four failed, none with a loss. One was a mistake of the check ([4520](4520-a-recorder-was-blamed-for-its-damage.md)). Two are sick hosts and one a partial cut, all untraced.

## Leads, from reading

|area|lead|
|---|---|
|receipts|A waiting pop is forgotten if its whole table turns over within its first second. A long script that outlasts a full table may be refused at its commit. `take_slot_for_floor` ignores `guards_note`.|
|rights|`FOLLOW` takes memory that is not charged. A `CLAIM` may name any rank. A declared link escapes `timeout`. `Fingerprint` has 64 bits and no key, so a user can make its own requests collide.|
|packages|A user who may not run `EVAL` can still have two writes swapped. A script with no key does not shut out a pop that was given up. A process that is restored from a snapshot shares its id. Nothing has tried them with TLS.|
|recorders|A damaged recorder costs two places if its twin is away during the return. An heir of last resort can land on a drained host. Only controllers check `validate_step`.|
|repairs|In two of seven full clusters with a slow or drained host, one stripe still refused writes 16 s after two deaths. A drain in the first seconds after a load was once refused as 368% full.|
|long scripts|A journal's step has no hard bound. A journal that 0.4.0 wrote keeps any removals in other slots. A firm snapshot may block compaction.|
|commands|`XACK` and `XCLAIM` break a `WATCH`, unlike in Valkey.|

## Speed of the packages

40,000 `SET`s in one pipeline, on busy cores, against the library alone. The aim is twice the time at most.

|go-redis, valkey-go|Jedis|asyncio|Lettuce|redis-py|ioredis|
|---|---|---|---|---|---|
|1.3x to 1.4x|2.0x|2.2x|2.4x|3.1x|3.6x|
