# Backups, and moving in: decisions

<!-- generated -->

- [065 A backup with no fork: checkpoints, and a log for each node](../065-a-log-for-each-node.md). Back up with checkpoints and a log for each node, and no fork.
- [066 Removing old backups with no lock and no trusted clock](../066-retention-without-a-leader.md). Any node may remove old objects, with no lock and no trusted clock.
- [067 A restore is a job in the map](../067-restoring-through-the-map.md). A restore is a job in the map, which the nodes carry out. *Replaced in part by [104](../104-a-restore-that-fits.md).*
- [068 What a backup costs, and how fast it is restored](../068-what-a-backup-costs.md). What a backup and a restore cost, and a real power cut.
- [069 Redis's formats, in and out](../069-redis-formats-in-and-out.md). Import RDB files by staging them as a backup.
- [070 An estimate from a sample](../070-an-estimate-from-a-sample.md). `estimate` stores its sample in a real keyspace, rather than model one.
- [104 A restore that fits](../104-a-restore-that-fits.md). A restored value keeps its dictionary, and a lane is built within a bound.
- [114 A backup that is thinned with age](../114-a-backup-that-is-thinned.md). Keep every moment for an hour, and exact restore points for a day.
- [762 No command closes keys unless it can finish](../762-no-command-closes-keys-unless-it-can-finish.md). A restore, an import or a flush is refused unless its lanes take writes, and a cancel opens the untouched lanes even if they take none.
- [763 The age of what status knows of the backup](../763-the-age-of-what-status-knows-of-the-backup.md). `status` says how long ago the store was checked, beside how far the backup is behind.
- [891 A live import as a client of the lanes](../891-a-live-import-as-a-client-of-the-lanes.md). Follow each master by `PSYNC`, and write its offset in the same transaction as its writes, into lanes where nothing expires.
- [892 The cut-over and the way back](../892-the-cut-over-and-the-way-back.md). Close the source by taking its users' keys away, and send it whole keys for as long as the operator may want to return.
- [893 A bucket that throttles, and charges for listings](../893-a-bucket-that-throttles-and-charges.md). Let a restore's reads share a window that shrinks when the bucket refuses them, and have each node list only its own checkpoints, and seldom.
- [1000 A fence that outlasts a restart](../1000-a-fence-that-outlasts-a-restart.md). Each server of the source saves its fence, `cut-over` refuses a server that cannot, and a write that gets through all the same is reported and kept.
- [1001 A beacon in the bucket](../1001-a-beacon-in-the-bucket.md). One owner rewrites an object that all read, so a swapped bucket is noticed in half a minute, and each survey lists only one lane.
- [1090 The source is usable at any moment](../1090-the-source-is-usable-at-any-moment.md). The fence also takes away the commands that name no key, and a long list, stream or string is locked while it is read for the way back.
- [1180 A restore is tried before it replaces any key](../1180-a-restore-is-tried-before-it-replaces-any-key.md). `restore --replace` gave up keys before it knew that the backup was sound and would fit, so the nodes now build every lane once before they overwrite any.
- [1250 No server of a source is believed alone](../1250-no-server-of-a-source-is-believed-alone.md). Both switches ran against a master that Sentinel had replaced, so they now ask every server that the map remembers, and refuse unless all agree.
- [2100 The controller refuses to repeat a restore](../2100-the-controller-refuses-to-repeat-a-restore.md). While the map has the record of a restore of every lane, even on the shelf, the controller refuses a new one that could be its second run.
- [2101 A reshape keeps the record of a restore](../2101-a-reshape-keeps-the-record-of-a-restore.md). A reshape waits for one round of the backup after a restore that no command has seen end, and its new lanes then count as restored.
- [2102 Status counts from the last check](../2102-status-counts-from-the-last-check.md). `status` now says up to when the backup has been confirmed by a check of its store, and raises its alarms on the uploads alone.
- [2103 Two limits, and a cancel that left a fence](../2103-two-limits-and-a-cancel-that-left-a-fence.md). `import --cancel` now refuses unless every server that may be fenced has been opened or named as gone, and two open bugs that no server can fix have become limits in the guides.
- [2901 A restore reads a segment once for all of a node's lanes](../2901-a-restore-reads-a-segment-once.md). A read of one lane's deltas takes in the short sections that the node's later lanes need, which cuts the requests for logs to a sixth. The CPU time is unchanged, and is mostly fresh memory on the event loops.
