# 3151 Cold reads in rounds

Subject: rebuilding. State: current.

A request that waits for a page sleeps until that page has come, and a lane's decodes for clients share packets.

**Problem.** On [twelve real servers](2852-twelve-servers-again.md), a death took a server from 39,000 packets a second to 49,000, where its tunnel is full, and its loops computed three times as much as in calm.

## What a cold key costs

At 6+2, with the index decoded and values of 1.1 KB, by arithmetic:

||round trips|packets between nodes|bytes between nodes|
|---|---|---|---|
|a read, alone|1|12|20 KB: 3.4 pages from each of six|
|a write, alone|2|16|the same, and two deltas|
|the least with whole pages and one round trip|1|12 for all that are asked for together|13 KB: 2.1 pages|
|the least along a chain of the six|3.5|7|13 KB|

A dead server's 21,667 requests a second therefore add 24,000 packets and 40 MB a second to each of eleven others. The bytes are within 1.6 times the least. To ask for fewer pages would give a third of the keys a second decode, since a record's size is in its trailer, and so would cost packets. Only sharing packets is left.

## Waking

Each reply from a source was an event of the lane, and each event ran every waiting request again, and gave its pipeline another dry run. A transaction now leaves the page that it expects last, and its connection sleeps until that is no longer awaited.
Ticks and maps still wake all, so no deadline needs a timer of its own. The timers of other connections no longer do. A dry run starts again only when the first request has had to wait again, and not whenever input comes.
The count of a lane's decodes in flight was also made anew for each decode that started, which is how `start_client_decodes` came to head the profile.

## Rounds

|option|verdict|
|---|---|
|Hold requests for a fixed time|It costs that time on a quick network, and saves too little on a slow one.|
|One batch in flight for each lane|One source that does not answer would hold up every cold key of the lane, where before the others were asked.|
|Hold each peer's frames in the transport|The k requests of a decode would leave at different times, and more of their versions would disagree.|
|**A round starts when k sources have answered all that they were asked**|Built. A mute source is passed over, a lone decode never waits, and nor does a packet's worth. A tick ends any wait.|

A lane then sends at most 2k packets in a round trip, however many keys are cold. At 223 cold keys a second for each lane and round trips of 15 ms, that is 7,000 packets a server in place of 24,000. It costs a cold key up to one more round trip, when another is in flight.
In the simulator at 3+2, a crowd of cold reads takes 2.45 packets for each key, where a lone one takes 6, and meets its absent pages twice.

## On one machine

`measure drill-here --hosts 12 --link-mbit M --packet-bytes B -- --nodes 1 --keys 400000 --rate 5400 --connections 100 --one-law --faults death:3@55s`, three at a time on 32 quiet cores, with no LTO. Each figure is one run, and no answer was wrong.

|links, keys|build|rebuilt, s|read p50 / p99, ms|pod time lost, s|
|---|---|---|---|---|
|300 Mbit/s, even|85a6a371|24.5|2.9 / 68|3.5|
||waking and rounds|25.2|2.3 / 44|2.5|
|600 Mbit/s and 5,000 B a packet, even|85a6a371|33.9, 36.2|2.6 / 83, 3.1 / 57|9.0, 7.7|
||waking alone|37.3|3.5 / 43|6.5|
||waking and rounds|40.0, 31.8|2.8 / 79, 3.2 / 59|7.8, 6.7|
|the same, Zipf 0.99|85a6a371|over 55|2.5 / 63|9.9|
||waking and rounds|52.9|3.0 / 57|7.8|

**These show little.** Less pod time was lost in every pair, but rounds gained nothing over waking alone. The rig was wrong in two ways. Twelve loops on ten cores were short of CPU.
And a bucket on a host's own interface pushes back on TCP, which then joins small writes by itself: packets *fell* in the rebuild, even before the change. A tunnel's queue lies beyond the kernel, which sends every write at once.
