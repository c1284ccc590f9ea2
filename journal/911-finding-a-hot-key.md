# 911 Finding a hot key

Subject: overload. State: current.

Nodes count each slot's bytes exactly and sample their keys, and loaders can share one Zipf law without giving up any check.

## The problem

By a model, one Zipf law over 40 million players gives the busiest node 270,000 requests a second, against a mean of 7,200. No command could name that key, and no benchmark had shown it, since each loader had keys and a law of its own.

## Keys

One request in 32, at random gaps, goes into Space-Saving with 64 counters. Every 3 s a node reports up to three keys with 16 samples of their own. A fixed gap was rejected, since it keeps step with pipelines: the test has a key in every 32nd request.
A transaction's keys are sampled as they are queued, since `EXEC` names none.

Keys hold session tokens, and the `--http` port promises to show none. So the names are no part of the warnings, which the page shows. Only `stripewell status` prints them, escaped and cut.

## `CLUSTER SLOT-STATS`

Bytes are exact and always on, at two additions a request. They match Valkey's in the test. Time comes from the samples that `INFO commandstats` already takes.

A lane counts its keys, but not by slot.

|option for `key-count`|verdict|
|---|---|
|Keep a count for each slot in the lane.|It changes the lane's format, and every write that makes or deletes a key.|
|Share the lane's count out by a sample.|Tools take 0 to mean that a slot is empty.|
|**Choose the slots first, and scan only their lanes.**|Chosen. It is exact, and yields as `KEYS` does. A lane of one slot needs no scan, and nearly all of Kestrel's are such.|

I had assumed that `ORDERBY` gives 16 slots by default. The comparison with Valkey showed that it gives all.

## One law

If loaders shared their keys, none could tell a stale value of another's key from a fresh one. So `bench --instance I/N` deals the law's ranks out in turn, and each loader sends the whole traffic of its own ranks, at the rate that their weight calls for.
Every answer is checked as before. The price is that the first loader sends far more than the others: by arithmetic, 2.5 times the mean with 30 loaders at Kestrel's size.
