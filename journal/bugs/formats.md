# Stored formats and upgrades: bugs

<!-- generated -->

- [1162 An exported stream crashed the server that loaded it](../1162-an-exported-stream-crashed-the-server-that-loaded-it.md). Servers disagree on how to store an item of exactly 16,383 bytes, so `export` refuses such a stream by name until the operator says which layout to write.
- [1174 The documented way back to 0.1.0 did not work](../1174-the-documented-way-back-to-0-1-0-did-not-work.md). The way back to 0.1.0 goes by an export, since that release cannot read lanes that have newer records.
- [1203 A list counts its elements](../1203-a-list-counts-its-elements.md). A packed list's length is counted from its elements, and no longer worked out from a statistic that a far expiry drops.
- [1210 Far expiries of fields are capped for Redis](../1210-far-expiries-of-fields-are-capped-for-redis.md). A field that expires after the year 10889 is given to Redis with the latest time that Redis takes.
- [1215 The version of a stream's payload](../1215-the-version-of-a-streams-payload.md). `DUMP` of a stream still takes the oldest version that loses nothing, and the reference now says which that is. *Replaced by [1553](../1553-dump-of-a-queue-suits-redis-7-0.md).*
- [1220 A suspect lane is checked before use](../1220-a-suspect-lane-is-checked-before-use.md). A lane's header shows whether an earlier release has made a large collection in it, and no collection of such a lane is used or freed until it has been checked.
- [1269 The way back asks for the layout of streams](../1269-the-way-back-asks-for-the-layout-of-streams.md). A stream with a value of 16,378 bytes crashed a Redis 8 source on the way back, so the sender now has the master show its own layout.
- [1408 The last map of the first release had no vote](../1408-the-last-map-of-the-first-release.md). A map of 0.1.0 gets no successor while more than m whole places of some stripe are missing.
- [1553 The payload of a queue suits Redis 7.0](../1553-dump-of-a-queue-suits-redis-7-0.md). `DUMP` writes a stream in the format of Redis 7.0 at the newest, which reverses [1215](../1215-the-version-of-a-streams-payload.md).
- [1809 Every lane of an earlier release is audited](../1809-every-lane-of-an-earlier-release-is-audited.md). A damaged packed set escaped the check if 0.2.0 had renamed it while it was its lane's only key.
