# 3551 Logs near a node's memory

Subject: memory. Kind: bug. State: open.

Logs now give their spare room up near `--memory`, and a large log after one quiet tick. Open: bursts on a starved machine can still take a full node past it.

**How it showed.** In the episode `eviction`, nodes of 128 MiB passed `--memory` after deaths. I sampled every node twice a second.

|part of the fullest node|MiB, with a release build|`lane_share` allows|
|---|---|---|
|pages and checksums|92|95.6|
|heap, of which about 18 when calm|20|32 for all three|
|the program's pages, though they are unmapped each second|11||
|logs|5|

**The cause.** The process takes about 28 MiB where 16 are assumed, so its buffers have 4 MiB and not 16. The ledger sizes them by the promised bound, which for such a node is about 10 MiB above `--memory`. [3405](3405-what-the-whole-suite-found.md) taught the driver that `--memory` can come first, but not the ledger. So the logs kept 4 to 5 MiB of spare room at the very limit.

**Mended.** The ledger's `nearly_bound_bytes` now covers both limits, and the driver asks only that. Near `--memory` the logs keep no spare room, even what a surplus lends. The logs of a full node then took about 1 MiB between bursts.

**Not mended.** On a machine with four times as much load as cores, and with a development build, one of two runs still reached 132.8 MiB. Logs then took up to 11 MiB for a moment, presumably with deltas that were in flight. To bound those by `--memory` too, the links' share must follow it, and that has not been tried. The release build before the change passed both of the same seeds, so **these runs do not show how much rarer the breach is**.

**600 stripes.** A change to 600 stripes on ten nodes did not pass the bound in two runs of mine, with 60 connections, state directories and a backup. With 366 and 485 lanes, a node took 38 MiB of about 45. From the default stripes to 600 at 4+2, its heap grew by 5.5 MiB and its files by 6. That is [590](590-a-lane-costs-more-than-its-pages.md)'s cost of each lane, which leaves the queues about 7 MiB of their 16. Nothing was changed.

**A loosened test.** [3250](3250-logs-that-shrank-at-every-turn.md) dropped the rule that a large log gives its room up after one quiet tick, and its test was given 30 ticks. The test was right. The rule is back, for a log that has needed over 128 KiB, and then under a sixteenth of that for a whole tick. The test allows two ticks again, and keeps 3250's lower limit on what is left. The cost in speed was not measured.
