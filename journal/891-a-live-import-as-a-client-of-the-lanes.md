# 891 A live import as a client of the lanes

Subject: backups. State: current.

Follow each master by `PSYNC`, and write its offset in the same transaction as its writes, into lanes where nothing expires.

**Problem.** [Replaying the stream with another tool](764-no-live-move-by-replaying-the-stream.md) corrupts keys that expire, so moving in meant stopping the writes for hours.
A prototype of 10,000 keys showed what is needed. Without holding expiry, all 5,000 sessions were corrupted. With the offset kept apart from the writes, 141 to 395 balances were wrong after the follower was killed. With both, no key differed.

| question | options | chosen |
|---|---|---|
| Who reads a master? | The operator's command is one process, and dies with a laptop. Each owner would make a master fork and send everything once for each owner. | One worker for each master: the owner of its first slot, so the map needs no further assignment. |
| How do writes reach a lane? | New messages between nodes would need their own flow control, retries and redirections. | As a client's requests, which have all that, and wait until they are saved. |
| Where is the offset? | A field in the lane's header changes the format, and every path that copies, splits or repairs a lane. | In a key that expired in 1970. It is seen while expiry is held, and gone when the lanes open. Lanes of format 2 are untouched. |
| What holds expiry? | A mode for each lane must follow it through moves and rebuilds. | The map's phase, which sets the time of day to zero for all of a node's transactions. |
| May clients read meanwhile? | They would see expired keys, and half-copied collections. | No. `LOADING` is also what turns a client to the other side. |
| Where does the stream wait during the copy? | On our disk, which a node need not have. | In the master's buffer, as for any replica. The check before the start warns if that is too small. |
| How does the password reach the nodes? | A file on every node is one more thing to distribute. | In the map, sealed with the cluster secret. |

A batch runs only if the mark is the one that its sender expected. So no lease is needed: a replaced worker's batches are either refused or the same as its successor's.

**A failover of the source can take writes back.** The lanes may be ahead of the promoted replica. Asking for the stream from the least mark would succeed, and skip the new master's writes in the parts that are ahead.
So *every* mark must lie within the new master's history, or the shard is copied anew.

The import knows no types. A snapshot's values go through the reader of `restore`, and the stream's commands through the ordinary table. A command that fails rolls back its batch, which is then sent one command at a time, so that the culprit is named. It is never skipped.

**Checks.** In the real test go-redis writes sessions and balances through a move in from three Valkey masters and back. Workers and source masters are killed in both directions, and the whole cluster is frozen for longer than a session lives.
No key differed after 51,000 requests. Once, 30,000 random commands each on Valkey 9.1, Redis 8.8 and Redis 7.0 gave no difference either, but stopped the import on what we lack: `MSETEX`, `BITOP DIFF` and `SET IFNE`.
The simulator runs the feed against a model of a source, and finds each of four planted bugs. The worker's node peaked at 52.5 MB where the others took 38 to 43 MB, and the bound was 60.9 MB.

The tests found that a retry was forgotten if the worker had just moved, that the lag read zero just after a copy, and that tracking clients kept their caches when the lanes closed.

**Left.** A worker that moves during its copy starts it again, since a master cannot resume a snapshot. The source's slots must not move.
