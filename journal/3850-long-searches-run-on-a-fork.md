# 3850 Long geospatial searches run on a fork

Subject: clients. State: current.

A search through very many members starts again as a long script does, so it needed no plan of slices of its own.

## The problem

A geospatial index is a sorted set, so its storage, its backups and its import were there already. But a wide `GEOSEARCH` reads every member of up to nine ranges of scores, measures each, sorts the finds, and may store them. At a million members that is hundreds of milliseconds, and a node may give a request 25.

## Options

|option|verdict|
|---|---|
|Refuse it at 25 ms, as `SORT` is.|A query that works in Valkey would fail for good once its index has grown.|
|A plan for `long_request`, as `ZRANGE` has.|It locks only the key, and only against writes. But it needs a filter, a sort in steps, a bounded selection and four shapes of reply, each as a resumable state, beside the same again for short searches. Not built.|
|**Run the same function on a fork.**|Chosen. One flag in the declaration, and one commit in `dispatch`. The price is that the slot's other requests wait meanwhile, and that a node runs one fork at a time.|

The ranks of the nine ranges are known before any member is read. So a search that would take over 6 ms goes to the fork at once, and wastes no turn.

A fork is suspended only at a charge, so no step may be long. A library's sort is one step. The finds therefore go through a heap, and their names into one buffer, which is freed at once.

## A million members

One run of each build, with the dev profile, on a machine with four to eight runnable threads to a core. Valkey ran beside it. The last two columns are the most CPU time that the node spent during one `GET` of another slot.

|request|ours|Valkey|at first|with its buffers reserved|
|---|---|---|---|---|
|the nearest 10|0.17 s|0.29 s|5.9 ms|10 ms|
|all, unsorted|0.48 s|0.33 s|17 ms|8.0 ms|
|all, sorted|0.73 s|0.55 s|20 ms|9.9 ms|
|all, stored|10.7 s|1.3 s|31 ms|17 ms|

The first two columns are of the first run, and the machine was about 1.7 times slower in the second. The allocator copies a buffer that doubles, which was one long step. Storing is slow, as any long script's is. I guessed that adding the members in the order of their scores would help, but it still took eight times as long as Valkey, so that was taken out. A plan for `long_request` would build the set in bulk.

## What was learned

- The grid and the order of the arithmetic follow Redis's, so that an unsorted search lists its members in the same order. 75,000 random requests gave Valkey 9.1's bytes, around the date line and the ends of the grid too. Members at equal distances may differ in order, so a live import copies the target of a search with `COUNT`, and does not replay it.
- The table packed each name into 16 bytes, and `GEORADIUSBYMEMBER_RO` has 20. Longer names are searched for, off the common path.
- Valkey 9.1 accepted an `MSETEX` whose third key was in another slot. Here that is `CROSSSLOT`.
