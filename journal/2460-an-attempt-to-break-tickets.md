# 2460 An attempt to break tickets and the gateway

Subject: testing. State: current.

Someone who did not write tickets, the gateway's core or the packages tried to break them on real processes: no ticket ever ran twice, and the faults lay in the limits, in the reads beside a write, and in what used to need no write.

## The method

Clusters had six to eight nodes at 4+2, each in a network namespace, and shared three cores. So the times below compare two builds, and are no benchmarks. The code was read first, and each suspicion became a small program. Where 0.3.0's gateway could serve the same nodes, it was the control.

Each client under load had keys of its own, and so knew the one right reply to every request. Watched counters were compared with their successes, and queues with what had been pushed.

## What was found

Each mend was checked by running the same case again.

|fault|what an application saw|cause|afterwards|
|---|---|---|---|
|A package sent a pipeline's read again behind a later write.|`LRANGE` and `LTRIM` gave an empty list and no error. The jobs were gone.|A read has no receipt. The gateway had a rule for that, and the packages had not.|The three jobs are returned.|
|The same, for a command whose key is not its first word.|`XREAD` and `XDEL` lost an entry.|The first mend took that word for the key.|The entry is returned.|
|Long replies filled a calm cluster.|20,000 `GETEX`es of 48 MiB of sessions, on short connections, took it from 208 to 1,083 MiB. `SET` got `OOM`. The control took 215 MiB.|Each lane had a floor of 4 MiB, and a node has dozens of lanes.|312 MiB, with a budget for each node.|
|The same bound was too small for one queue.|64 workers lost 4 jobs of 100 KB to `DONE` when links were reset.|Idle workers' old replies stayed, and new ones were dropped.|None of 16,521 is lost.|
|Each blocking call of a package was a new client.|Eight workers and four producers got `UNCERTAIN` 50 times, and lost 5 jobs.|No `oldest` freed those receipts, and they outranked all fresh ones.|No error in 21,687 jobs.|
|More tickets were in flight than a lane kept.|Eight pipelines of 1,000 in one slot got `UNCERTAIN` 5,032 times in resets, and 744 times in a planned restart.|A table of about 3,000.|None in 7.7 million.|
|A divided write escaped its client's fence.|A late `MSET` undid a later `SET`, and the reverse.|Each share was another client.|`SUPERSEDED`.|
|Writes behind a lock were overtaken at a gateway.|A client that closed after 0.3 s had its later write undone. 0.3.0 was right there.|The node claims keys when a connection hangs up, and the gateway's link did not.|The later write stays, after any wait.|
|A reshape never ended beside a hot counter.|`set stripes` failed after 30 s with 80 bytes of data. The control took under a second.|A key is in a copy's backlog once, but each write added another receipt.|About a second, with receipts copied in batches.|
|A stripe that took no writes refused scripts that only read.|`NOREPLICAS` after 3 s, where the control answered.|Every answer to a ticket is a write.|The same replies as the control.|
|A pipeline made a round trip for each read before a write.|2,000 pairs on different keys took 1.02 s, against 0.07 s.|The whole wave ended there.|0.045 s, against 0.041 s.|
|Fast clocks and a flush shut a gateway out.|`TRYAGAIN` for new connections, once they had filled the table.|A floor sent clients ahead of the clock, and a full table sent them back.|8,000 connections are served.|
|A divided request of 16 MiB closed a shared link.|A protocol error.|Its ticket took it over the limit.|The command's own error.|

## What is left

- A pipeline that reads and writes one slot by turns needs a round trip for each pair. 2,000 pairs took 0.39 s through a gateway, against 0.03 s.
- Deep pipelines in one slot ran at about half the control's rate. Scripts and transactions that publish, sent one by one to different slots, took over twice as long.
- After 15 s with no owner, as when a lone controller is frozen too, a gateway says `UNCERTAIN`.
- A script or transaction that publishes has no ticket at a gateway. Six clients got `UNCERTAIN` 26 times in seven faults.
- A flush closes a gateway's worker whose wait has outlasted a failover. No job is lost.
- After a flush, hundreds of clients with fast clocks make nearly all others renumber once. One such client does that to one in a hundred.

## What held

|what was tried|result|
|---|---|
|Counters, scripts, transactions, watches, divided commands and queues through a gateway: kills, freezes, cuts, resets, two wiped nodes, a restart of all, drains and reshapes|No wrong answer and no `UNCERTAIN` in runs of over a million calls.|
|Random pipelines of reads and writes, also with three nodes frozen|Every reply and every refusal was true, in 2.3 million.|
|Every ticket sent again 300 calls later, through 12 reshapes and 4 kills|47,870 repeats got the same reply.|
|The same in a lane that deep pipelines kept hot, through six slow copies|1,253 repeats got the same reply.|
|Scripts whose `PUBLISH` a gateway cannot see, and which it therefore starts again|No double in 173,000 calls.|
|Repeats of requests in slices, of long scripts, of errors, and of three tries at once|One run each.|
|Repeats after flushes, restores to a time and of lost slots, with clocks a minute fast too|The first reply, or `UNCERTAIN forgotten`.|
|One ticket from three users, and malformed tickets|Three receipts, and clear errors.|
|`SCAN`, `DBSIZE`, exports, and a cut-over and its way back|No receipt showed.|
|Nodes' clocks wrong by up to 200 s either way, with kills|No error in 646,000 calls.|
|10,000 connections on one key, whose owner froze|Exact, with no error.|
|Pops that had waited 130 s, through a kill and a reshape|Each took one element.|
|The upgrade from 0.3.0 under load, and the raise to version 4|No error in the upgrade. The gateway began to give tickets by itself.|
|redis-py, ioredis, BullMQ and GLIDE in cluster mode at a gateway|They work. redis-py and GLIDE also met the faults, and doubled nothing.|
|A gateway's client that gives up in a freeze, a pause or a cut, and writes again|The later write stayed in 32 of 32.|
|Packages: cancelled calls and forks in redis-py, lost watches and ended contexts in go-redis|No wrong answer.|
|Writes that close unread behind a lock, at a node|All ran, in their order.|
|Reads at every node through 73 reshapes, with cuts and pauses of the controller|None of 161,000 was stale. No counter shows how many a closed source served.|
|A tmpfs with no block and no inode left, through kills and a restart of all|`OOM` and `NOREPLICAS`, and nothing lost.|

The packages for Java and valkey-go were only read. Nothing was tried with TLS.

## Wrong guesses

- A crowd larger than a lane's table was expected to get `UNCERTAIN` in a failover. It got none, probably since its repeats come in the order of their numbers, so that the floor stays behind them.
- A package's pipeline was expected to be reordered when a command in doubt is refused and the next one runs. 10,000 pipelines through nine faults showed no such case.
- go-redis was expected to run the function of a `Watch` again after an uncertain `EXEC`. It did not.

## What to take from it

Mixed load under faults found nothing. Every fault came from reading the code, and then building the load that a limit or an exception had not been sized for: one hot lane, many short connections, long replies. Tests of a new bound should be as uneven as that, and should run the last release beside it.
