# 773 Verdicts of the recorded check, with the vote and stock clients

Subject: testing. State: open.

No episode lost a saved write or forked the map, but on saturated cores stock clients still time out and run increments twice.

These are release builds. Two to four episodes at a time shared four cores of a busy machine, so no time here is a quiet figure.

|commit|episodes|requests|failed|breaches|
|---|---|---|---|---|
|b2f9e562|56, with no game|9.3M|0||
|5514ca14|16, of the vote and the flush|2.9M|1|The check's own mistake: it waited for a steady version while it was changing the map.|
|06f05fe3|14|4.0M|7|Lost watches, an error, and go-redis's pipelines ([771](771-stock-clients-in-the-recorded-check.md)).|
|81489e20|16|2.9M|4|The same watches and pipelines.|
|49662e75|12, of the game|4.3M|2|A watch at a stand-in.|
|cdbefa1a|all 61|16.3M|3|A watch at a stand-in. Old bytes beyond a lane's end. An outage in `memory`.|
|66f955cd|18|3.7M|2|Saturated cores. A `CROSSSLOT` for a watch that ioredis had left behind.|
|a9eb155f|7|1.4M|2|Saturated cores.|
|a9eb155f, with nothing else on the machine|10, with those two seeds|4.4M|0||

Two runs were cut short to free their cores, and their unfinished episodes are not counted.

## Mended

- **A watch at a stand-in.** With no spare host, a stand-in took a `WATCH` and held the writes under it. So the watch could not end before the lane left, and ioredis overwrote a write. [A stand-in now refuses it](810-a-separate-check-of-connections.md), and the same two seeds lost no watch at a9eb155f.
- **Old bytes beyond a lane's end.** In `old-pages` 9030, five scrubs in a row each found new damage. d1a272ec did the same in one episode of three. Junk that was written only into the files' reserved room gave that breach at d1a272ec, and none after [the fix](784-old-bytes-beyond-a-lanes-end.md).

## Open

- **Saturated cores.** `game-update` 8100 and `game-restarts` 8101, at 4+2/6x3, failed at both of the last two commits. Replies took over the libraries' 2 s, so retries doubled up to 14 increments in an episode, and keys were out for up to 6.8 s.
  At 66f955cd a median read took 80 ms as the first fault began, against about 12 ms when that seed ran at 49662e75. At a9eb155f, `game-restarts` only gave errors, since a host got its lanes back 3.4 s after its start and the check allows 3 s.
  To tell a slower build from a busier machine, 49662e75 and a9eb155f then ran `game-update` 8100 side by side, once. Both passed, with longest outages of 1.1 s and 0.7 s. The earlier failures stand.
- **ioredis can end its process.** It raised three unhandled rejections in the first of those runs. By its source, that happens when its `ASKING` times out or loses its connection.
- **An outage in `memory`.** With seed 9000, keys were out for 7.8 s, and the check allows 5 s. The check itself had stalled for 4.7 s. The pod counted as congested, so a host's power loss was noticed only after 5.7 s, which the documents allow.
