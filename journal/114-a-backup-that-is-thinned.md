# 114 A backup that is thinned with age

Subject: backups. State: current.

Keep every moment for an hour, and exact restore points for a day.

**Problem.** Nothing said how large a backup is. A write of about 1 KB added 2,110 B to it, log and checkpoints together, or 451 B for JSON. All was kept for a day, which at Kestrel's 1.2M writes a second is 219 TB, or 47 TB, for 6 TB of data.

| option | at Kestrel, by arithmetic, for data that does not compress | |
|---|---|---|
| Keep every moment for a day. | 219 TB | As it was. |
| Keep an hour, and nothing older. | 28 TB | A mistake that is noticed after lunch cannot be undone. |
| Beyond an hour, keep some checkpoints with no log. | about 65 TB | Each slot comes back at another moment, hours apart. The reader must also take a gap for the end of a log, so a restore that a pruner overtook could silently reach less than it had announced. |
| Have a compactor write each old state out as one checkpoint. | about 60 TB | It needs a lane's memory outside the ledger, and reads three times the data. |
| Keep *restore points*: the checkpoints before a moment, and the log up to it. | about 105 TB | A log is shared by a node's lanes, so a point kept all of it since the node's *oldest* checkpoint: 93 minutes of writes. We had guessed that this was small. |
| The same, with every lane copied in the 22 minutes before a point. | 70 TB | Chosen. |

A restore to a point is an ordinary restore, so the reader did not change, and neither did promise 7. The defaults are an hour of every moment, and a point every six hours for a day. At the list price of S3, 70 TB is about $1,600 a month,
a few percent of what 240 servers cost. The 21 million writes of segments a day cost twice that, and are unchanged. JSON takes about a quarter as much. The rule that copies lanes before a point replaced the one that copied them four times a retention.

**Which moments are kept is written down**, in the name of an empty object, before anything is removed. Each node prunes its own log by that record and needs no clock. A restore reads it after the manifests, and refuses a moment between points, naming the nearest two.
Rounding down unasked could have undone six hours more than was meant. Points are multiples of their spacing, so two pruners agree, and [garbage still stays garbage](066-retention-without-a-leader.md). Four cases needed care:

- A manifest that arrives late may be the best one for a point. So parts with no manifest stay until the oldest point has passed them.
- A log's last segment stays. Otherwise a restore that a pruner overtakes would see a shorter log, and not a gap.
- A full store may refuse the record. What has passed the whole retention then goes all the same.
- A record from a clock that was far ahead is replaced. It would otherwise deny every `--until` until that day.

In two thirds of the simulator's seeds with a backup, points reach four or eight times as far as the log. It checks that they reach far enough with no wide gap, and holds each against the keys' histories.
With clocks further apart than the log's retention, 100,000 seeds found two faults. The first point was never recorded if the log's window had passed it before its manifests were listed: the oldest moment
still kept now takes its place. And a checkpoint could be pruned before its node had confirmed the successor, so the node took the store for emptied, and copied every lane again.

**The size that `estimate` prints** comes from the rules for checkpoints, in `backup_bytes`. We checked it with time scaled down: a retention of 240 s, a log of 10 s, 20,000 keys and 1,500 writes a second for 330 s, one run each.

| values | a record | log for a write | lanes | peak size | by the formula | at 75b45f2 |
|---|---|---|---|---|---|---|
| noise | 1,121 B | 1,198 B | 25 MB | 282 MB | 269 MB | 748 MB |
| JSON | 354 B | 434 B | 10 MB | 106 MB | 106 MB | |

Given only records and index, the formula was 12% and 24% low, since a checkpoint copies holes too. These small lanes were never compacted. The 2,110 B above implies about 1,400 B of log when they are, which is what `estimate` assumes.
A sample cannot tell the busiest hour's rate of writes, so it prints three rates rather than take a flag.
