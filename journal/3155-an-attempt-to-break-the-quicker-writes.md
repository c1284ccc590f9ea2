# 3155 An attempt to break the quicker writes

Subject: testing. State: current.

The logs' budget, the cache of large blocks, the quicker `PFCOUNT` and the pop that moves nothing gave no wrong answer in 16 minutes of kills. Full nodes of 128 MiB peak 8 MiB higher than before.

## The method

The changes are those of [3250](3250-logs-that-shrank-at-every-turn.md), [3251](3251-a-cache-of-large-blocks.md), [3252](3252-pfcount-needs-no-histogram.md) and [3253](3253-a-pop-from-a-short-list.md), in b5d1cccb. They were read first, with no find.

Seven nodes at 3+2 had 128 MiB each, state directories and encrypted links, and three of them an I/O thread. Four clients sent each request to them and to Valkey 9.1, and compared the replies. After an unknown outcome, the keys had to equal Valkey's from before the request or from after it.

- Lists: pops, trims, moves and pushes, with expiries, in `MULTI`, and in scripts, some of them long.
- Strings of 8 KB to 2 MB, half of them compressible: whole, in ranges, by `BITOP`, and repeated by scripts.
- Dense HyperLogLogs that were crafted with registers around 31 and 32.

Every few seconds one node was killed, or all were, or one or two lost their directories. Two of the runs began on 0.3.0, and restarted each node on its files.

|runs|requests|faults|wrong|a final scrub|
|---|---|---|---|---|
|three, with all those kinds|303,000|186, of which 30 were double losses|0|sound|
|two, with full nodes and 7,800 refusals|257,000|68|0|sound|

The double losses also went through the rebuild of two lanes from one read, and through the new rounds of decodes.

## Memory

|build|the seven full nodes' peaks of memory and files, MiB|
|---|---|
|85a6a371|107 to 108|
|b5d1cccb|111 to 116, and 115 to 118|

That is under `--memory`. The two changes allow themselves 5 MiB more, and the rest was not traced; the build has other changes too. These samples were a tenth of a second apart.

## Not tried

The bound of 1.7 times the raw data, a nearly full tmpfs, clients with TLS, and any run of over five minutes. An earlier loan to the logs passed the bound only in long tortures.
