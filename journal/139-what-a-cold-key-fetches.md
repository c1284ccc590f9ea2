# 139 What a cold key fetches

Subject: rebuilding. State: current.

No read-ahead in the stripe, and no wait for a hole or for expired keys.

**Problem.** After a pause or a silent death the longest wait was 1.4 to 1.6 s on ten machines, of which detection has 0.5. Every page that is decoded crosses the heir's link k times,
and a cold key of 1.1 KB fetched far more than it read. At 21,667 requests a second, a dead host's cold keys came to over 1.5 GB/s by arithmetic, against links of 104 to 435 MiB/s.

| step, in a row | pages that it needs | fetched before | now |
|---|---|---|---|
| The lane's first page and a block of the directory, once for many keys | 1 to 2 each | 4 more each | no more |
| The bucket, until the walk has decoded its segment | 1.1 | 5.1 | 1.1 |
| An overflow block, for some keys | 1 | 5 | 1 |
| The record | 2.1 | 7.1, in two decodes | 3.4, in one decode for six keys of seven |
| An insert, while keys expire and the index is full | none | the ends of 42 records, with read-ahead | none |

The pages are by arithmetic, for values from 100 B to 4 KB.

## What was changed

- **The stripe reads nothing ahead.** It added four pages below every miss, in case that was the end of a record. But the keyspace already requests twice the mean record, and knows the size of everything else.
- **The longest request of a transaction goes first.** A record's trailer was missed first, and so took a decode of its own beside that of the record.
- **An insert looks for expired keys only among the records that are present.** Those include all that a client has written since the takeover, which are the ones that could fill the lane.
  Thirty inserts in the simulator decode 4 KB rather than 42 KB. To refuse a stand-in's writes before their pages are requested was begun, and is needless now.
- **A write passes over a hole that has yet to be decoded,** and grows the heap instead if there is room. A dry run cannot tell which hole a write will get, so those waits came one after another on a connection.
  With three times the mean requested, that was one cold write in 130, and read-ahead had hidden it. [129](129-the-first-second.md) refused this for fear of `OOM`: a lane that cannot grow still waits for the hole.
- **A decode passes over a holder that answers late,** by the measure of [082](082-slow-nodes.md), while the stripe has one to spare. With one holder 40 ms away in the simulator, 99 cold reads of 100 waited for it, and now under 8 do.
  To ask seven holders and use the first six would also cut short the waits that nothing foretells. It was not built, since it adds a sixth to the bytes at the link that is the limit.

Three times the mean takes 4.2 pages, and leaves one key in 25 a second decode. Twice was kept: links are the limit, and values of one size gain nothing from more.

## Results

These are from a busy machine, so they show causes and are poor as sizes. Ten hosts behind thin links ([102](102-the-stores-own-traffic.md)), and a pause of 5 s.

| longest wait | before | after |
|---|---|---|
| with the rebuild and the walk of the index stopped | 0.87, 0.84 s | 0.57, 0.60 s |
| with them running, under a window for each link | 1.53, 1.41, 1.40 s | 1.75, 1.20, 1.45 s |
| with them running, under [one window](136-one-window-steered-by-delay.md) | | 0.68, 0.59 s |

So the backlog itself takes under 0.1 s, where it took 0.35. The rest was the queue that background pages made: a decode took 150 to 200 ms, and a key needs three or four in a row.

**Wrong guess.** That fewer pages would shorten the wait by themselves. Nor could 129 have seen their gain, for the same reason.

With all of this, `cargo xtask measure thin/pause` gave a longest wait of 0.66, 0.59 and 0.61 s, against a goal of 0.8. Read p99 in the first ten seconds was 9 to 12 times calm, which **misses** the goal of 6.

**What is left.**

- With 30 ms between nodes and no limit on the links, the wait was 0.92 and 0.96 s. So a takeover and its first cold key take about 13 round trips in all.
- At 4.6 times the load, the thin links were full and the heirs fell behind: waits grew to 3 s. A link must have room for about 25 KB for each cold key that its host inherits.
- In a third pause within 20 s, each of another host, detection alone took 1.0 s, since the pod had had hiccups.
