# 893 A bucket that throttles, and charges for listings

Subject: backups. State: current.

Let a restore's reads share a window that shrinks when the bucket refuses them, and have each node list only its own checkpoints, and seldom.

Both were found with a mock of S3 on one shared machine. Neither has met a real bucket.

**Throttling.** A lane takes thousands of reads, and started over when one of them had failed a few times. So a restore from a bucket that answers 503 beyond some rate had restored no slot after 173 s.
The mock allows 60 reads a second, and the restore needs 3,652, so 61 s is the least.

| option | time | refusals |
|---|---|---|
| Retry each read for longer. | 56 s, in a prototype's own run | 66,000 |
| Share a window among a node's reads, as TCP does. Chosen. | 61 s | 7,890 |

A bucket that refuses every read for 20 s counts as failing. Reads now count as a restore's progress, and a store's error no longer advises `--skip-damaged`.

**Listings.** Every owner listed every manifest, and S3 charges for each page as for a write. We measured 8 owners with 32,760 manifests, and scaled that to 720 owners at list prices.

| | requests, a month | of which listings |
|---|---|---|
| Before | $19,600 | $9,900 |
| Over the 99 s after the manifests were added | $12,315 | $1,320 |
| Over 600 s | $10,431 | $544 |

The goal was listings under a tenth of the writes. The short window misses it, at 12%, and the long one has 6%. Neither has a pruning, which comes every 15 minutes and by arithmetic adds about 4 points.
The rest is one segment a second from each owner, which [114](114-a-backup-that-is-thinned.md) put at $3,200 by counting servers rather than owners.

The price is that a swapped bucket, or a rival cluster, is noticed in minutes rather than seconds. An emptied one is still noticed in 5 s, by a `HEAD` that costs a twelfth as much. `stripewell backup` always checks afresh.
