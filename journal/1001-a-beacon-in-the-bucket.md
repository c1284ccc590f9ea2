# 1001 A beacon in the bucket

Subject: backups. State: current.

One owner rewrites an object that all read, so a swapped bucket is noticed in half a minute, and each survey lists only one lane.

**Problem.** [893](893-a-bucket-that-throttles-and-charges.md) made surveys rare, since a bucket charges for listings. Over 99 s they were still 12% of the writes, where the goal was a tenth.
And a node is accused only after its mark has stood still for four surveys, so a swapped bucket took ten minutes or more to notice.

| option | |
|---|---|
| Survey more seldom still. | It meets the goal on cost, and makes the other worse. |
| Look for a peer's latest segment with a `HEAD`. | A segment's name has its time in it, so only a listing finds it. |
| Every owner rewrites an object every 5 s. | A fifth more writes, or $1,900 a month for 720 owners. |
| One owner does, and all read it. | Chosen: $160. Whoever sees it stand still surveys every 5 s, and the marks decide as before. |

If the keeper's own bucket is swapped, the beacon stands still for all others, who then see each other's marks and accuse the keeper. A rival cluster overwrites the beacon, which has every lane listed at once.
In the simulator a swap under any owner is reported within 35 intervals between segments. A copy that is kept up to date from the right bucket has a moving beacon, and is still found only by the marks.

A survey now lists one lane in turn, so it has three or four requests, and comes every 72 to 96 s.

**A wrong guess.** That alone made the mock's count worse, at 22%. Its 32,760 "old" manifests in fact outrank the real ones, so every node was settling a dispute: it found one lane outranked, listed again for that lane, found the next, and so on.
Now a survey that finds a rival lists the other lanes in the same task, and a lane that has been ranked above its rival is not listed again. The count is then 7%, with that dispute in it, and scales to $12,550 a month.

| requests of 720 owners, at list prices | a month, by arithmetic |
|---|---|
| A segment a second | $9,330 |
| Checkpoints of 8 MiB parts, at half of a log of 1.5 GB a second | $1,250 |
| Listings of surveys, and of pruning | $390 and $385 |
| Probes, the beacon and marks | $470 |
| All | $11,800 |

None of this has met a real bucket.
