# 4801 A share of every path

Subject: rebuilding. State: current. Replaces: 1403, 3152, 3650.

A repair keeps a share of every path and of every source's thread, and its gathers pass over busy sources. The floors, the aims and the count of clients' decodes are gone.

**Problem.** [4800](4800-where-a-rebuilds-time-goes.md) has the table. A rebuild waited for overloaded sources' tokens, wasted packets on small batches, and on full links never had its bulk connections.

## The two designs

**A. Heirs pass over busy sources.** The adder tells the node when each source has delivered, so the node knows what each owes and how long it takes. No message is new, so this works with sources of 0.4.0.

- A source costs more once it takes 1.5 times as long as the median one. At twice, it is asked only for what cannot do without it. Clients' decodes avoid it too.
- Each source has an allowance, which follows its own path. The window follows the median path, and no longer the worst.
- A gather that waits for one of six sources takes a sixth of its place in the window.

**B. A repair takes a share.** A source no longer yields to its clients in a repair. It copies pages for about an eighth of its thread.
A queue serves its users in proportion to what each keeps in it, so repairs may double the delay that a path has without them. They measure that in *lulls*, which all nodes take at the same times of day.
On a slow network a batch has a span for each 3 ms of the target. While a stripe has no slack and round trips have grown by 0.2 s, its nodes' pacers also take the links from clients.

**Both are kept.** A alone cannot help a stripe with two busy sources, or with no slack. B alone sends an even share through the busiest host.

|one run each, s|before|A alone|A, and B at the sources|
|---|---|---|---|
|one overloaded source (nothing overloaded: 2.3 to 2.5)|11.7|11.8|2.4|
|two overloaded sources|37|66|3.9|

*A alone* is the new heirs with 0.4.0 on the overloaded nodes, whose floor is five minutes where that of *before* is one. One such source sent 38 MB where the others sent 760, and still set the pace.
**B alone was not timed.** With two overloaded sources, every stripe that has both needs one, so that row is mostly B's. The crowd there was served about 550 to 750 scripts a second for 2 s, and 1,000 otherwise.

## What each step gained

These are the cases of 4800. Each figure is one run, on a busy machine.

|tunnels|s|bad requests|read p99, ms|
|---|---|---|---|
|before|33|251,000|175|
|the median path, allowances and lulls, with batches as small as the window makes them|51|346,000|125|
|with the least batch|20.5|215,000|537|
|with a guard that halves that batch at twice the target|26.9|226,000|340|
|the same at three times|21.3|216,000|396|
|**as landed**|22.2|223,000|537|
|a fixed window of 512 KB, for comparison|16.9|209,000|923|

|full links|stripes with no slack|
|---|---|
|before|19 of 22 after 80 s|
|bulk connections outlast stalls, and sources do not yield|11 of 17 after 80 s|
|with [dials that outlast slow handshakes](4802-full-links-closed-the-bulk-connections.md), and spoilt spans gathered again|1 of 23, and 2 of 22, after 75 s|
|with the pacer|none after 63, 54, 56 and 54 s|

The pacer does not shorten the queue there, since clients' own acknowledgements and reconnections fill the links. It helps because fewer cold reads clog the links, and fewer writes spoil gathers. Clients got 108,000 answers in its 54 s, against 387,000 in 75 s without it. All were over 20 ms late.

## The table, after

|case|half, 90%, last (s)|before|over its limit|bad requests|before|loops run, wait for a core|a host sends: MB/s, packets/s|
|---|---|---|---|---|---|---|---|
|quiet|2.1, 2.3, 2.3|2.5, with no compilers beside it|1.3|400|200|45%, 38%|281, 16,900|
|the same, with five nodes of 0.4.0|2.1, 2.8, 2.8||1.6|200||40%, 38%|231, 16,600|
|thin|4.0, 4.7, 5.2|5.4|1.1|300|under 50|28%, 6%|21, 6,000|
|one overloaded|2.4, 2.4, 2.4|11.7|1.3|2,100|8,200|49%, 33%|265, 18,400|
|two overloaded|3.0, 3.7, 3.9|37|2.2|4,100|11,400|50%, 22%|165, 12,200|
|tunnels|18, 19, 22|33|1.7|223,000|251,000|10%, 2%|13.8, 4,400|
|late paths|22, 29, 35|39|2.1|339,000|349,000|11%, 4%|11.0, 4,400|
|full links|every stripe had slack after 54 s|over 80|54|698,000|over 1,075,000|11%, 0%|3.3, 1,500|

The tunnels are 50% busy with packets and 27% with bytes, and stopped for 12%. So those hosts now mostly send. On late paths the last hosts were those with twice the lanes, since two others were on probation.

## One pod of separate machines

24 servers of four nodes had 4.4 GB each, at half of Kestrel's load. Runs on different machines cannot be compared, and probations added copies to several.

|build|one death, s|late or refused|read p99, ms|two deaths: slack after, s|
|---|---|---|---|---|
|a draft with targets as they were|21.2|1.7M|152|44 for 65|
|the same with targets half as long again, and no reserved hosts|18.5|1.5M|236|44 for 38, which came last|
|**as landed**, three runs|21.3, 20.6, 16.7|1.9M, 1.7M, 1.4M|742, 535, 310|33, 24, 26|
|0.4.0, in turn with those|30.6, 41.7, 34.6|2.0M, 2.4M, 2.0M|130, 302, 198|48, 41, 47|

## What stands in the way

- **Twice the limit is missed**: 17 to 21 s, where packets allow 6.9. Plain TCP beside the same load carries only 155 MB/s a host, and the hosts that are in two struck groups must send 2.5 to 2.9 GB. That is 17 s. Only wider groups would spread it.
- **Half the late requests is missed.** Plain TCP makes 1.1 million requests late for the same bytes, at any rate. The slowest hosts' reads are later than before, since their heirs get an even share of the lanes.
- **30 s on full links is missed.** TCP lets a connection keep about two packets in its host's queue of 0.2 s, which is 0.5 MB/s of pages for an heir. Its dials take 6 to 8 s. More connections to a source would need a new message.
- **The read p99 on a quiet machine was not worked on.**
- The copies that empty a host on probation run beside a death's rebuild, and delay it.

A server of 25 GB on 10 Gbit/s has its busiest source send 8.75 GB. That is 17 s at the 510 MB/s of a quiet machine, by arithmetic, and overloaded sources no longer multiply it.

## What failed, and wrong guesses

|try|result|
|---|---|
|Learn the others' delay when a node's own window is small, as before.|Not kept. Heirs take each other's queues for clients'. Only a lull of all of them can tell.|
|Estimate a link's rate from bursts, and take half.|Not built. Each heir behind one link sees all of its rate.|
|Maximize rate over latency.|Not built. With three heirs on a link, each wants half of the queue.|
|The median path, with no allowance under one span|Half of the sources on thin links queued for 10 to 25 ms, and read p99 went from 6 to 31 ms.|
|The worst path on quick networks|It kept that p99 at 6 ms, but one late path stopped every lane until the next lull. Allowances of a quarter span give 11 ms.|
|Size the least batch by the raised target.|Larger batches made longer queues, which lulls did not drain. Four heirs queued for 258 ms behind clients' 20.|
|Let an allowance grow only while its source owes pages.|A source that had been passed over was never asked again. On the pod, urgent sources sent 38 MB/s, against 62 to 80 now.|
|Reserve a no-slack stripe's hosts for 15 ticks in 16.|The whole pod waited for one sick host. It is now three in four.|
|Keep the pages of a spoilt span that pass their checksums.|Not built. A checksum has 32 bits, so a wrong page would pass now and then.|

The first guess was that the pacer would drain full links. It cannot, and the larger cause there was the bulk connections.

## What it costs

- A lull idles a late path for 2% to 17% of the time. Clocks that differ by over 40 ms weaken it, and repairs may then take more than their share.
- No time is promised for a repair any more. It has a share, and its time follows from the links.
- On links of 200 Mbit/s, read p99 in a rebuild is about 11 ms, where it was 6.
- Many heirs behind one link can pass their share. Sixteen took up to 70% in the model, and their least batches queued for 0.1 to 0.8 s beyond the clients' queue.

## Tests

`scripts/busy_rebuilds.rs` and `a_rebuild_passes_over_a_source_that_is_overloaded_throughout` in the simulator, `clients_yield_to_the_repair_of_a_stripe_with_no_slack_only_on_links_that_are_far_overfull`, and the model in `window/tests.rs`.

The model's tests of floors and aims went with those. Tests of shares replace them, and **some bounds are looser**:

- Three tests that wanted 99% of a link now want 96% or 97%, and two of thin links 90%, for the lulls.
- The bound on a shaped link's queue is twice as long just after a lull. That on a long path's queue counts the least batches.
- Behind clients' queue, the delay may be 20 ms, and 30 ms for each of several heirs, over twice that queue.

`a_restarted_node_takes_back_together_all_the_lanes_that_hold_watches_for_it` has a lower repair rate, since one of its rebuilds now ended before the node came back.
