# State directories: bugs

<!-- generated -->

- [204 A full tmpfs cost lanes](../204-a-full-tmpfs-cost-lanes.md). No change begins without its room; writes get `OOM` instead.
- [205 A start on a tight tmpfs deleted a layer](../205-a-tight-tmpfs-deleted-a-layer.md). The holes of a sparse file stay holes.
- [211 A flip in a log's header was never found](../211-a-flip-in-a-logs-header.md). Each tick checks the header, and mends it.
- [218 Old lane files were believed](../218-old-lane-files-were-believed.md). The directory counts every commit of every lane.
- [247 An heir aborted when its tmpfs filled](../247-an-heir-aborted-when-its-tmpfs-filled.md). It caches what it has no room for, within a bound.
- [248 A `SIGBUS` after a log had spilled](../248-a-sigbus-after-a-spill.md). Pages of zeros are allocated whether or not the lane is kept.
- [251 With their maps lost, nodes waited for a dead host](../251-lost-maps-and-a-dead-host.md). A node with no map reports the version that its lanes followed.
- [252 Lanes took every file descriptor](../252-lanes-took-every-file-descriptor.md). Beyond a quarter of the limit, files are opened only for a moment.
- [267 A look back spilled an heir's lane](../267-a-look-back-spilled-an-heirs-lane.md). A lane that does not grow takes no room.
- [330 Reads that needed room in a tmpfs](../330-reads-that-needed-room.md). A holder with no room is treated like one that is away.
- [332 Old files under a living node](../332-old-files-under-a-living-node.md). Headers are compared at each tick and commit, and a process believes only its own copy of the checksums.
- [413 A lane whose files could not be made](../413-a-lane-whose-files-could-not-be-made.md). It counts as a failure.
- [513 No start on a full tmpfs](../513-no-start-on-a-full-tmpfs.md). A node with no directory yet waits for room.
- [518 Heirs took the room of the logs](../518-heirs-took-the-room-of-the-logs.md). A node's room lacks its files and what is yet to be stored in them.
- [575 No inode for the last file](../575-no-inode-for-the-last-file.md). A new node waits for that one too.
- [626 A lock that outlived its node](../626-a-lock-that-outlived-its-node.md). It is released before its file is closed.
- [645 A delta of an old log](../645-a-delta-of-an-old-log.md). A delta is checked after each use. The node still exits.
- [646 A commit hid an old log from the next start](../646-a-commit-hid-an-old-log-from-the-next-start.md). A header that was found old keeps its old count.
- [1602 A lane waits for its files](../1602-a-lane-waits-for-its-files.md). A new lane whose files cannot be made for a shortage takes no message until they can, so a full tmpfs never makes a restart a failure.
- [1606 A takeover asked for room that it never used](../1606-a-takeover-asked-for-room-it-never-used.md). A restarted owner no longer waits for room to align with tails that it cannot choose, though a cut that nobody has room to keep or retract still waits. *Open.*
- [1819 A flip in one log cost another lane](../1819-a-flip-in-one-log-cost-another-lane.md). One flipped bit in a lane's log could make a restarted node drop a different, sound lane.
- [4300 A checksum that stood for a page](../4300-a-checksum-that-stood-for-a-page.md). A restarted layer finds its changed pages by their bytes, since two versions of a page can have one checksum.
- [4303 A state directory with no descriptor](../4303-a-state-directory-with-no-descriptor.md). A node acts on a vote or a map only once it has recorded that, and its state directory has descriptors of its own.
- [4312 A flip beyond the last checksum](../4312-a-flip-beyond-the-last-checksum.md). The room at the end of a file of checksums no longer decides whether a restart keeps the lane.
