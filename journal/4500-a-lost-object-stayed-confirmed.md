# 4500 A lost object stayed confirmed

Subject: backups. Kind: bug. State: current.

Each survey now looks for every object that the latest moment of its lanes needs.

**Found by** operator8-1. A segment or a later part vanished, `status` went on confirming, and `flush` said that it could be undone.

**Cause.** A survey looked for three objects of one checkpoint, and for each segment only while it was new. The design had only a store in mind that is emptied or swapped whole.

**Fix.** A survey lists the log from the oldest segment that a lane needs, and the parts of each lane's checkpoint. Each checkpoint keeps the time at which it was last found whole, and `status` confirms nothing later than the oldest of those. A miss has the node copy its lanes again, as for an emptied store.

|in a bucket|verdict|
|---|---|
|Every lane's parts in each survey|24 more listings in 72 s, a third of the writes.|
|One `HEAD` for each part|About a thousand requests a node.|
|**Each lane's parts every 240 s, and all before `backup` or `flush` returns**|Chosen.|

**Cost,** by arithmetic: 24 listings in about 290 s, which doubles a node's listings. "Confirmed" can be six minutes old in a bucket. An object whose bytes have changed is still seen only by `backup verify`.

**Tests.** `backup_scripts/lost_objects.rs`, for a part, a manifest and a segment, in a directory and a bucket.
