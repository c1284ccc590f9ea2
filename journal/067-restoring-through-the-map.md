# 067 A restore is a job in the map

Subject: backups. State: replaced in part by 104.

A restore is a job in the map, which the nodes carry out.

> **Replaced in part by [104](104-a-restore-that-fits.md):** a backup's values keep their dictionaries.

**Problem.** A restore must fill a cluster of any shape at 200 MB/s a node, survive its command and its nodes, and never show a slot that is half restored.

| question | options | chosen, and why |
|---|---|---|
| Who reads the backup | The command, which then sends `RESTORE`; each node | Each node. 6 TB cannot go through one process, and a client's writes cannot be hidden from other clients. |
| How keys get into a lane | Adopt the old bytes; insert keys in the event loop; build the bytes on another thread | Build them elsewhere. The old bytes have the wrong slots and hash seed, unless the cluster is the same. Inserting would put all the work on one thread. This way the event loop only writes large deltas, and parities know nothing of restores. |
| How a half-restored lane is hidden | A mark in the lane; a set of closed lanes in the map | The map. A new owner could not tell a lane that has been loaded from one that a client wrote just before the restore began. The set is in the settings, so opening a lane changes no stripe's epoch. |
| Whether the cluster is empty | The command looks; the owners look, once the lanes are closed | Both. The command's look gives a quick answer without an outage, and may be a second old. |
| A lane whose owner changes | Go on; start again | Start again. A lane is a small part of a node, and a report then counts only if it is from the present owner. |

These were reasoned, not raced. [068](068-what-a-backup-costs.md) has the speed.

**Compression came in the same hour, and would have broken restores quietly.** Keys that are copied one by one come out uncompressed, so a full cluster would not have fitted into one of its own size. The builder now trains a dictionary on a lane's first 2 MiB,
with the node's own sampler and repacking. Taking the old lane's dictionary would have been cheaper, but RDB files have none.

**Reading a directory through tokio was slow.** `object_store` hands each open and each read to a pool of threads, and a lane takes two small reads from each of some hundreds of segments. In the profile of a node, 19% of the samples were in switching
between those threads. With files read on the task's own thread, 1.56 GiB went into six nodes in 7.5 s rather than 19.7 s. Each is one run of a development build, on a machine with four times as many runnable threads as cores, and the CPU time did not fall.

**The store's threads have a table of files of their own.** [033](033-closing-the-ports-first.md) gets a killed node's ports closed before its memory is freed, by having threads without files exit last. Threads that shared the sockets would have worked against that.

**Which cluster's backup?** A new cluster is naturally started with its predecessor's `--backup`, and at once writes an empty backup of its own there. Taking the newest would restore nothing, and so would taking the newest with keys, after a restore that was cut short.
So `restore` takes the only one that was ever written to, and otherwise asks.
