# 3303 Eviction from outside: its settings, its hit rate, and tries to break it

Subject: operating. State: current.

The hit rate is within 0.2 points of Valkey's, and of an exact LRU's. No key outside the policy was evicted, and no evicted key came back. The finds were all of refused writes. Another model built [the mechanism](3352-eviction.md).

## The settings

Both are in the map, as [the timeout](3301-who-does-what.md) is. A policy of one node would be lost in a failover, and a full heir would then refuse writes.

In Redis an empty value clears a list. Here that would turn an unset shell variable into leave to evict sessions, so all keys are `*`, and an empty value is refused. So is `page:*`, which as a plain prefix would match nothing in silence.
`stripewell set` answers with what the two settings come to, since either alone misleads.

## The hit rate

[`studies/hit_rate.rs`](studies/hit_rate.rs), once for each row, on two busy cores. A hit rate needs no quiet machine. The last two rows are of builds from before the mechanism's last changes, which concern how room is made.

|flags of `up`, and the other arguments|keys held, ours and Valkey's|Stripewell|Valkey 9.1|exact LRU|first in, first out|
|---|---|---|---|---|---|
|`--memory 64MiB`, 1000 1000000 3000000 0.99|145,781 and 145,292|80.19%|80.01%|80.25%|77.29%|
|`--nodes 3 --code 2+1 --memory 160MiB`, 100 8000000 14000000 0.9|611,755 and 608,257|62.42%|62.25%|62.54%|58.94%|
|the same with 400MiB, 100 20000000 30000000 0.8|1,665,191 and 1,660,368|47.29%|47.13%|47.40%|43.70%|

No write was refused. The last column shows that the runs can tell a policy that ignores use. Valkey held 0.3 to 0.6% fewer keys, which explains part of our lead.
I expected small values to do worse, since keys share their marks of use. At 555,000 keys for each node they did not. Larger nodes were not tried.
My first run let Valkey go three times as fast. It knows idle times only to the second, so both now run at one rate.

## Tries

Eight nodes of 64 MiB at 4+2, on builds from before the mechanism landed, unless it says otherwise.

|try|outcome|
|---|---|
|Sessions outside the prefixes, keys after `PERSIST`, and hashes whose fields expire, while the cache turns over three times|All kept.|
|Events, `evicted_keys`, and keys written less keys held|127,402 each.|
|Two deaths at once under load, three times|Protected within seconds, no `OOM`, every session right. None of 59,728 evicted keys came back.|
|Counters through a gateway under `allkeys-lru`, across two deaths|Exact.|
|Tracked keys|Invalidated if and only if evicted.|
|Keys with no expiry push the cache out|No `OOM` until the cache was gone.|
|`noeviction` under load; an idle cache; overwrites of the same size|Nothing evicted.|
|Backup and restore of a full cache; a scrub after evicting collections|Sound.|
|Keys that must stay, under one hash tag|**`OOM` at 2.8 MB, against 3.8 in an empty cluster, and each refusal evicted more.** Mended.|
|A value of 2.5 MB|**`OOM`, after evicting a tenth of the cache.** Open.|
|Values of 700 KB|The cache holds 57 MB, against 140 of small values.|
|A drain, or a narrower code|Refused, since the cache is always full. The guide says so.|
|Writes once nothing is left to evict, on the build that landed|**Each waited about a second for its `OOM`, so 200 pipelined writes took 19 s.** The mend for the hash tag had brought that in. Mended: 200 refusals now take 0.02 s. While the last room goes, one client that writes to all nodes in turn still waited 20 s in all, over 1,600 writes.|
