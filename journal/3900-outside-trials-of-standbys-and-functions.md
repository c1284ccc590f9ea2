# 3900 Outside trials of standbys, WAITAOF, restores by pattern and functions

Subject: testing. State: current.

A tester who wrote none of this code tried to break it on real processes. No confirmed write was lost, and no standby diverged. A restore of a former standby could empty it, and a restore by pattern could fail halfway.

The clusters had five to seven nodes at 2+1, in a debug build on an overloaded machine, so nothing here is a timing. Backups were directories, but for two runs on a mock of S3.

## What was found

|find|outcome|
|---|---|
|After a promotion, `restore --until` took a moment from the cluster's time as a standby. It went to the cluster's own backup from before `--follow`, which is normally empty, and only announced that earlier moment. With `--match`, it would have deleted the player.|Refused now, and checked again.|
|The same with no `--until`, while the own backup still lacks the promoted keys. With its store out of reach, and three of six nodes killed, `restore --lost` brought back none of 500 keys, and exited with 0. It announced the old moment, and the primary's backup had the keys.|The first mend missed it. A second extends the refusal to it.|
|`--match` passed its checks with a list of 300,000 items, set back the slots below that key, and then failed for good.|Refused before any change, and checked again.|
|`--match` failed for good on a tag with 30,000 keys, since a connection may watch 10,000.|It goes on unwatched, and says so. Checked again.|
|A standby accepted `set stripes`, and the command hung.|Refused now, and checked again.|
|`FUNCTION RESTORE` refused the cluster's own dump of eight libraries, whose bodies took over 25 ms together.|Documented.|
|A library's name in quotes was refused, though Valkey takes it.|Mended, with a test against Valkey.|

Smaller things were left. A standby's node with no data lane answers `FLUSHALL` with `OK`. A node of 128 MiB hangs up on a slot of 10 MB, which is all that `--match` then says. Geospatial commands take hexadecimal numbers, and place members with negative or huge scores elsewhere than Valkey does.

## What held

|trial|runs|result|
|---|---|---|
|24 clients sent transactions and `WAITAOF`, half through a gateway, during kills, a pause, joins, and drains or a reshape. Then every process of the primary was killed.|6, and 2 after the mends|The standby equalled a fresh restore. No confirmed write was missing, no transaction was torn, and no moment in `status` was false.|
|29 kinds of write, each followed by a `WAITAOF` of 1 ms, at a node, and at a gateway if it takes them. Plain writes also went through a front.|2 of each|None was called stored at once.|
|`WAITAOF` across an accepted loss, `restore --lost`, a flush, a broken store and a change of URL|1 each|No false 1.|
|23 odd patterns over every type, with Valkey's `KEYS` as the judge of what matches|2|Exactly the matches went back.|
|`--match` killed halfway, beside a node's death, and among purchases|2|It ended right, and no purchase was half undone.|
|A standby through the primary's flushes, restores, reshapes, eviction and power cut; through its own power cut, loss of lanes, and pause beyond the log's retention; and back to the old primary|1 or 2 each|Every key was equal.|
|Kills, pauses and restarts of controllers in both clusters, for 70 s under writes|2, with 178 faults in all|Every key was equal.|
|A promotion with a damaged or missing segment, a store that was gone, or too little memory|1 each|It failed, and said why.|
|Writes to the open slots of an unfinished promotion, then deaths, and the promotion again|3|The writes stayed.|
|`--promote` beside an idle primary|42|Always refused.|
|24,000 odd geospatial requests and `MSETEX`, against Valkey 9.1, with none of the inputs named above|1|Only the wording of an error, and the printing of stored scores, differed.|
|83,553 `FCALL`s through a gateway, beside 338 replacements of their library, and kills, pauses and joins|1|None ran old code, or ran twice. With libraries near their limit, the map's directory took 270 KB.|
|The owner killed during a `GEOSEARCHSTORE` of 41,101 members|3|The gateway gave the right count, and the target was whole.|

A store that was swapped for an older copy gave a promotion of that older moment, as announced. A primary that died during its own restore left a standby with some slots restored and others not, as its backup had them.

A `WAITAOF` of 1 ms was the cheapest check. A power cut judges only the last confirmations, but a write that is not recorded shows at once, as a 1 that comes too soon.

Not tried: TLS, clocks that differ, real S3, the client packages, and clusters of mixed releases.
