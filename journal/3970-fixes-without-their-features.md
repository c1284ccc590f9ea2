# 3970 Fixes without their features

Subject: code. State: current.

Commit f4daadf6 holds work that CI had refused. Its fixes are kept, and its features are left in the history.

**Problem.** That work mixed a dozen fixes with new commands, and with changes to protocol version 4, which has since been released as 0.4.0. Its own report lists ways in which the features can lose data.

|part|verdict|
|---|---|
|The fixes of entries 3502, 3504, 3505, 3550 to 3552, 3600 to 3604, 3650, 3750 and 3920, and the smaller budget for recordings|Kept, with their tests. The two messages of 3550 now belong to version 5.|
|Functions, geospatial commands, `MSETEX`, `WAITAOF`, standbys, `restore --match`, arm64 and the reported version 7.4|Left out. Functions are in no backup, nothing fences an old primary, and a restore by pattern can leave a newer key.|
|The rounds that ordered writes through fronts|Left out. A front that forwards only reads needs none.|
|The excuses in the simulator's check of sick hosts, and in torture's bound on memory (3600, 3960)|Left out. Both made a check looser after it had failed.|
|The shorter manual and the new figures|Left out, since they describe the features.|

The test of a full network has its first load again (3601). It leaves out one kind of write that it used to count: a prompt `UNCERTAIN` for bytes that the same client had given up.

**Release 0.4.0** is b1045864. No process speaks version 3 any more, so its gates are deleted, and `stored/unspoken.rs` raises such a map as it opens. A heartbeat keeps two empty fields, which are part of version 4's layout.

**Still open from that work's report:** seeds that fail without a loss, a `WATCH` that waits 1.5 s, and an evicting node that passes `--memory`.
