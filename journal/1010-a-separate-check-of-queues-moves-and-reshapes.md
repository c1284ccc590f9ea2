# 1010 A separate check of queues, moves and reshapes

Subject: testing. State: open.

The recorded check now judges blocked pops, messages, large values, overloads, live imports and changes of the code, and its runs found no lost or stale key, but increments that clients doubled in planned restarts on busy cores, and a reshape that does not end while large values are rewritten.

## The new judges

|what|how|instead of|
|---|---|---|
|queues|Each element has an id. One that never comes needs a pop of its own that got no answer, and that was sent before a later pop showed the element gone. Half the queues keep their elements, and there no loss is excused.|Excusing every loss near a fault, which is just where a bug would be.|
|wake-ups|Half the queues have one consumer, which waits for 8 s.|Many consumers with short timeouts, whose next try hides a lost wake-up.|
|messages|A subscriber ends with a `PING`, so one that is forgotten is told from one that is closed. A script's message carries its own `INCR`, and counts as a read of that counter.|A rule of its own for "sent only once saved".|
|imports|Valkey is one more node of the record, and each request picks a side at random. The judge of keys is unchanged.|Comparing the sides at the end, which cannot see both serving for a moment.|
|reshapes, large values, overload|Only new faults and requests, for the judge of keys.||

The check's own first versions were wrong in two ways. It accused a blocked client whose host had lost its power, which closes no connection. And it wrote to Stripewell before the import had closed it.

## The record

All runs were on one shared machine. *Quiet* ones had cores of their own, though six episodes on eight cores saturate them. *Starved* ones shared 20 cores at a load of about 200.

|build|cores|episodes|requests|breaches|
|---|---|---|---|---|
|04f33528|quiet|18|3.1 M|P57 in `game-mix`, seed 101000|
|97827dd2|quiet|14, and 4 that the check spoiled|3.4 M|P76 in `move-in`, seed 102002|
|07546aa6|quiet|7|1.2 M|none|
|d2c1f53c|quiet|15|2.5 M|P54 and P57 in `game-update`, seed 105002|
|a draft of the reshape|starved|4|0.8 M|P61 in 3, P3 in 3, P82 in 2, P81 in 1|
|the same|quiet|2|0.4 M|P61 in both|
|87ff49b4|quiet|2|0.3 M|none|
|d18940ed|quiet|9|1.9 M|P82 and P22 in `reshape-large`, seeds 109000 and 109004|
|85144e7f|quiet|22|5.2 M|P55 in `game-restarts`, seed 110001|
|85144e7f|shared with builds and tests|12|5.9 M|P55 and P57 in `game-mix`, seed 111001; P82 in `reshape-large`, seed 111002|

- **P57.** One transaction of ioredis got `EXECABORT` in a drain, of a host whose lanes had just come back. It was not applied. By reading, ioredis repeats no pipeline in which an `ASKING` has been answered, so an `ASK` followed by a `MOVED` reaches the application. That is unconfirmed, and the check now records the errors behind an abort.
- **P76.** After a pause and a death, five runs of `go-back` in 65 s all gave up, while lanes were being sent back in full. Nothing was lost. 5a548e79 gives a resend more time. Two later episodes passed, and that seed was not played again.
- **P54.** One host came back empty, with none spare. In its rebuild, pipelines took over 2 s, go-redis sent them again, and five increments ran twice. Requests had averaged 70 ms before the stop, so the cores were saturated. Alone on four cores, at 85144e7f, the seed passed. Nothing had been fixed, so that only supports the explanation.
- **P55, still open.** In a planned restart of one host, with hosts spare, a batch of go-redis took 3.9 s and one increment ran twice. The mean latency had gone from 21 ms to 0.7 s during the handover. On shared cores, 38 did so through go-redis and 3 through redis-py.
  All three cases that were read had outlasted the client's timeout. Why they took so long was not traced.
- **P82, still open.** While large values are rewritten, copies fail with "it has a key of another lane's slot", and the reshape does not end. No answer was wrong. By reading, `set_expiry` renews a draft, and `MemberChange::finish` logs its hidden name without the test that `log_key` makes.
- **P22.** Two of those episodes took up to 568 MiB where the check allows about 535. Their data is in a few slots, which promise 5 does not cover.
- **P61.** In the draft, `CLUSTERSCAN` repeated keys across a reshape, even with no fault. It now gives an error, which the check accepts only once a reshape has been asked for.

## The fuzzer

`hostile` sends changes of subscriptions, `CLIENT REPLY` and `CLIENT PAUSE` again, on connections whose replies it parses but does not count. Another client then publishes to them.
Three of the first six seeds took turns of 57 to 62 ms, since one command could subscribe to 100,000 channels. fb6fd878 bounds that. A fourth then took 58 ms to deliver to 3,000 subscribers, and ed4d1078 lets fewer deliveries into a turn.

## The changed tests

|test|verdict|
|---|---|
|the windows of a rebuild|**Loosened**, under new names, with a new mechanism and model. A thin link's worst round trip went from 7 to 9 ms, and the bound for many nodes gained 16 pages for each. An urgent repair must use 95% of its link, where it was 99%.|
|`a_stopping_node_that_is_given_its_lane_back_begins_no_watch`|**Narrower.** It expects no reply where it expected `MOVED`. It still catches a watch that begins.|
|the reshape's own|**Loosened** before they were first committed: the longest lane from 1.1 to 1.5 times, and two goals became known bugs.|
|the check's excuse for a watch that ioredis loses|**Too wide.** Any earlier death in the episode excused a later pause. It now needs a host that is dead and not yet rebuilt.|
|the oracle's port that was last found closed|**Wider than [922](922-two-seeds-judged.md) says.** The simulator never forgets a rejection, so one from long ago counts, even if the peer has reached the node since. It excuses only a claim of `status`.|
|the oracle's crowded racks|**Wider than the promise.** With the setting, it allows crowding though no rack is away, and objects only if that lasts.|
|the oracle's heir that is left out in a halt|Sound. Fewer holders can then spoil the place, so the oracle excuses fewer losses.|
|a drill's count of missed messages|Sound, and stricter: it now also counts those before the first that was heard.|

A full build ran on every core during the runs of 85144e7f, also on those that were reserved. Both episodes with doubled increments show a controller stalled for over 0.2 s. The waits themselves have not been traced.
