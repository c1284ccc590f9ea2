# 1000 A fence that outlasts a restart

Subject: backups. State: current.

Each server of the source saves its fence, `cut-over` refuses a server that cannot, and a write that gets through all the same is reported and kept.

**Problem.** The fence of [892](892-the-cut-over-and-the-way-back.md) was in the source's memory. A master that restarted let clients in until its sender had reconnected, and for good after `import --finish`.
An application that tries both sides would then write there. Worse, the sender overwrote those writes without a word, since a new replication id has every key sent again. Replicas were never fenced again at all.

| option | |
|---|---|
| Only fence again, and sooner. | A client's pool reconnects as fast as we do, so a window stays. |
| Take the source's slots away, which a cluster always saves. | It would refuse our writes too, and does nothing for a single server. |
| Shut the source down. | That is no way back, and its supervisor starts it again. |
| `ACL SAVE`, or else `CONFIG REWRITE`. | Chosen. It is tried before the pause, so that a refusal costs nothing, and again once the fence is up. |
| Merge stray writes into the lanes. | They were made on stale or missing keys. Only the application can tell what they mean. |

A successful save does not prove that the file is read at the next start: a container may make it anew. So each sender also patrols its shard twice a second, with one `ACL LIST` for each server.
If it finds the master open, it counts the writes in `INFO commandstats`. After a restart all of those are strays, since the sender writes nothing before its first patrol. If somebody has added a user, the count includes our own, and is only a bound.

The record of a breach is one more disabled user, on the master and its replicas. So it lasts as long as the writes do, whichever node works for the shard, and needs no change of the map.

A patrol must not raise the fence behind `go-back`. That command ends the senders' connections only once every owner refuses them. So a sender raises a fence only over a connection that is older than some owner's answer.

**The price.** A server that is down during `go-back` now comes back fenced, and the command says what to run for it. A source with no writable file needs `--unsaved-fence`.

**Left.** `FLUSHALL` names no key, and so passed the fence until [1090](1090-the-source-is-usable-at-any-moment.md). A replica of a single master that is down at the cut-over is unknown to its master, and is fenced only when it is back.
