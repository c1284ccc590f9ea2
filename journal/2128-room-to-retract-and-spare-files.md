# 2128 Room to retract, and spare files

Subject: files. State: open.

A restarted owner no longer waits for room and an heir no longer waits for inodes, but an heir with a large cut still waits for room.

**The problem** is the known issue of [204](204-a-full-tmpfs-cost-lanes.md) and [1602](1602-a-lane-waits-for-its-files.md). A review proposed an exact fix: bound a node's unsaved bytes, and keep that much room allocated, along with spare files.

**Why that is not exact here.** A tmpfs cannot move a block from one file to another without freeing it, and each lane's log is a file of its own. So room that is kept must lie in the very log that will need it. An owner knows which that is. An heir or a witness does not: it would need the room in every log, and one transaction's delta may have 32 MiB.

|option|verdict|
|---|---|
|**Each write makes room for its own retraction.**|Built. [1606](1606-a-takeover-asked-for-room-it-never-used.md) had tried it.|
|**Keep empty files, and rename them.**|Built. A rename frees nothing, and the files take no room.|
|Map the reserve's blocks into the log that needs them, and list them in the reserve.|No other program could take them in between. But a restart must then read that list, which is a new stored format. It closes a race of microseconds, and does nothing for a write that is larger than the reserve.|
|Spare files with room in them.|The checksums' size follows a lane that the node has yet to see, and 128 sets would cost a small node a megabyte or more.|
|Refuse every delta that is larger than the reserve.|Large transactions and scripts would fail in every cluster with state directories.|
|Let an heir pass over a tail that k holders lack, and take one that all parities have as saved.|It needs no room at all after one failure, and is the one to build next. It changes how a cut is chosen. After two failures one parity's tail may be neither.|

**What each gained.** With the room alone, the known bug's script passed its first restart. A second restart then retracted the write and its retraction together, in twice the room. An owner now sees that its tail already ends in a retraction, and serves.
With the spare files, a node whose tmpfs has no inode left inherits and rebuilds its lanes.

**Cost.** An owner's log is longer by its unsaved bytes, for as long as they are unsaved. Logs already kept up to twice what they used, which the ledger counts, so that shows only with single large writes. A write in a nearly full tmpfs gets `OOM` a little sooner.
A node has three empty files for each stripe of its pod, up to 128 stripes.

**Tests.** `an_owner_has_kept_the_room_to_retract_a_cut_that_no_other_holder_has_room_for`, `a_node_inherits_lanes_after_other_programs_have_taken_every_inode`, and `known_bug_a_failover_waits_while_its_heir_has_no_room_for_a_large_unsaved_write`.
