# 3154 Rebuilds at a real size, and shorter batches

Subject: rebuilding. State: open.

With nodes of 3 GB, a dead node is rebuilt in 5.3 s, and its busiest source meets the goal of 580 MB/s. Reads were three to nine times slower meanwhile. Batches of two spans halve their p99, and are now used on quick networks.

## The measurement

b5d1cccb with no LTO, on 32 virtual cores that ran nothing else. Ten nodes at 6+2 had three cores and 3 GB of raw data each, state directories and encryption, and took 5,400 requests a second each with Zipf keys. Each row is one run. No answer was wrong, of 61 million, and memory stayed under 1.5 times the raw data.

|event|over after, s|longest wait, s|read p50 / p99, ms|times calm|busiest source, MB/s|CPU s a GB|
|---|---|---|---|---|---|---|
|calm||0.01|0.17 / 0.65||||
|a death|5.3|0.37|0.59 / 5.8|**3.5 / 8.9**|588|**14.4**|
|a second death halfway|**12.0**|0.49|0.56 / 51|3.3 / 78|538|14.6|
|a join|12.1, 13.4|0.04|0.21 / 2.9, 0.29 / 5.8||||
|a pause of 5 s|12.6|0.38|0.28 / 14||||
|`kill -9`; a restart|0.5; 1.8|0.09; 0.04|||||
|a scrub|26.5|0.02|0.37 / 2.5||||

`measure recovery/real --node-gib 4` gave a p99 of 6.2 times calm, 662 MB/s, 17.0 CPU s a GiB, and a longest wait of 0.36 s. So [precise waking and rounds](3151-cold-reads-in-rounds.md) did nothing for these figures: on loopback few requests wait at once.

## Shorter batches

A source copies a whole batch in one turn, and could copy several. The variant has two spans in a batch where there were eight, and one batch in a turn. Each build had two deaths, with 1 GB a node.

|build|read p50, ms (calm)|read p99, ms (calm)|times calm|busiest source, MB/s|CPU s a GB|
|---|---|---|---|---|---|
|eight spans|0.25 (0.14), 0.72 (0.24)|3.2 (0.74), 12.0 (1.3)|1.8 / 4.4, 3.0 / 9.3|465, 376|14.4, 17.3|
|two spans|0.24 (0.12), 0.21 (0.10)|1.55 (0.68), 1.64 (0.59)|2.0 / 2.3, 2.1 / 2.8|444, 411|14.8, 16.5|

The virtual cores waited for their host for 12 s in the first row and 0.3 s in the second, so the 12.0 ms is not to be trusted. But eight spans have given 3.2 to 3.8 ms [in every quiet run](2500-pages-on-connections-of-their-own.md#figures).

A short batch takes four times the packets for its pages. So it is used only while the median path answers within 5 ms, and not while a stripe has no slack. **That rule has not been timed, and nor have short batches at 3 GB**, where they may take the busiest source under its goal.

## What stands in the way

- **The median read**, at twice calm or more. The busiest loop goes from 52% to 90%, so reads queue for it. Only copies that another thread makes would change that.
- **CPU.** rustls copies each received byte three times. The record layer of clients' sessions decrypts in place, but knows only the server's side. By 2500's profile that would save about 2 s a GB of the 2.4 that are over.
- **Two deaths in 1.3 times one** cannot be had when the second comes halfway. Half a rebuild has been done, a whole further read of k lanes follows, and eight nodes send where nine did. That is 1.6 with perfect sharing, and 2.3 was measured.
- **Real machines.** An early form of [the aim](3152-an-aim-above-the-floor.md) took 249 s for two deaths, where bytes allowed 30. Eight hosts were serving twelve hosts' clients, and their tunnels were full of packets. Most paths were then over their targets, which the rule takes for a link that it has filled. It cannot tell a link that is full of packets, where pushing pays, from one that is full of bytes.

## The survey

One node had 19.4 million small keys with expiries in one lane, and was killed and restarted on its state directory, on busy cores. Its loop then took a quarter of a core for longer than the 26 s that were watched, and 7 CPU seconds by then.
A `PING` every 10 ms took 0.3 ms on average, as before the kill, and 5 ms at most but for one of 29. So the survey no longer fills the thread, but it is still work for each key there. A run with 80 million keys under load was cut off before its first fault.

## A restore

|code, and raw data a node|CPU s a raw GB|on the loops|
|---|---|---|
|6+2, 0.4 GB|22.5|11.9|
|3+2, 2 GB|22.0|13.1|

Both had five busy cores, and every key was read back. At that cost a real node's loop needs 82 s for its 6.25 GB, and a server 550 CPU seconds, so two minutes take five cores and a store that gives 210 MB/s.
**That is by arithmetic.** The one run at that size asked for a code that does not exist, and never formed.
In the first profile, the thread that makes huge pages took 19%, the loops' fresh and freed pages about 28%, copies 13%, TCP 7%, encryption 3%, and the building of lanes under 20%.

A restore of small nodes read each object ten times, since [the cache of sections](2901-a-restore-reads-a-segment-once.md) had a 32nd of the node's room, and the logs were larger. It may now take a quarter of the room that is still free, which it gives up as lanes take it.
That gave 4.0 reads an object: 893 reads of sections, where there were 7,637. Most of the rest are headers, which each of the first four lanes reads for itself.
