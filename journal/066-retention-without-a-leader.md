# 066 Removing old backups with no lock and no trusted clock

Subject: backups. State: current.

Any node may remove old objects, with no lock and no trusted clock.

**Problem.** Old checkpoints and logs must go, but never one that a restore could need. Any node may be paused midway, and its clock may be wrong. A log holds many lanes, and outlives the node that wrote it.

| option | why not, or why |
|---|---|
| A lifecycle rule of the bucket | It goes by age alone, so it would remove the only checkpoint of a cluster whose backup has stalled. A directory has none. |
| The controllers remove objects | They would need the store's credentials, and a hung mount could delay a failover. |
| One node removes everything | It would list every node's log: at Kestrel, 240 logs of 86,400 segments a day or more. |
| Each node prunes its own log, and the owner of slot 0 also prunes checkpoints and the logs of former members | Chosen. |

Nothing makes that owner unique, since a replaced one may wake. So the rules are such that garbage stays garbage, and any number may apply them at once. A checkpoint goes when each of its slots has a complete one of a higher rank that is older than the retention.
A clock that is ahead can thus shorten how far back a restore goes, and can never remove the latest.

**The hard case is a checkpoint that is under way.** It has no manifest, so a listing does not show that it needs its first segments. Going by age is not safe: with a stalled store a checkpoint can take longer than any retention. So each segment names the
checkpoints that are pending, and a pruner reads the last segment *before* it lists the manifests. A checkpoint is then pending in that segment, or listed, or began later. With this rule planted as a bug, the simulator lost a needed segment at seed 14.

**How the simulator checks a backup.** It could have compared the backup's bytes with the lane's. Instead it reads the backup several times a simulated second, and adds what it finds to the key's history as a read that began at the moment the backup claims.
The checker of linearizability then tests the promise itself, and needs to know nothing of positions.

Our first version of that read treated a record that had expired by the claimed moment as missing. That gave a false alarm: a `PERSIST` had run and was not yet saved, so the backup rightly had the old expiry while clients went on to see the key.
The read now shows the record as it is stored, which also catches a backup that lacks a saved expiry.
