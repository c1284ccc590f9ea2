# 086 A cold key in one round trip

Subject: protocol. State: current.

Decode the index first, and a cold page directly from any k holders.

**Problem.** With 20 GiB a node, a kill took read p99 from 50 ms to 1.4 s for ten seconds ([052](052-240-machines-and-large-nodes.md)). A cold key took three or
four decodes in a row: a directory block, a segment, perhaps an overflow block, and the record. Each decode took two round trips. The requests behind it
waited too, and a dry run looked at only 256 of their keys, every 2 ms or more. So a cold `MGET` of 5,000 keys timed out six times.

## Fewer decodes

| step | what it removes |
|---|---|
| The new owner walks the index, and decodes its blocks before anything else | every decode but the record's |
| A miss requests all the records in its link that have the key's tag | a second decode for the few keys in a hundred that share a tag with an earlier one |
| It requests twice the lane's mean record, if that is more than the read-ahead | a second decode for a value of over 4 KB |
| An insert skips a split whose records are absent, and requests them | about 14 decodes in a row, for one insert in 14 |
| A request that arrives behind a waiting one has its dry run at once, and a dry run resumes where it stopped | the wait for the next dry run, and the limit of 256 keys |

**Wrong guess.** That the index is 1% of a lane. Its bytes are, but an overflow block of 49 bytes lies among the records and takes a whole page. By arithmetic that makes
about 3% of the pages at 1.1 KB a record, and a quarter at 100 B. So the walk takes segments first, and stops at one block for each 16 pages. Where records are
small, a key in an overflow block may still take two decodes. So does one key in about 200 anywhere: it lies in an overflow block, behind another key with its tag.

The first version had the keyspace read on after a failed read, to collect more misses. A test of the commands forbids that, rightly, since a swallowed abort is how
a half-made change would be committed. `TxnMemory::request` asks for pages without failing instead.

## A shorter decode

With one decode a cold read is still three round trips against a calm read's one, which is the whole of the goal of 3x.

| option | round trips | verdict |
|---|---|---|
| As it was: the parity asks the other lanes | 2 | Kept, as the fallback. No write can spoil it. |
| The owner asks the lanes, which reply to the parity | 1.5 | Not built. It still needs every data lane, the slowest included. |
| The owner adds up any k holders' pages, and trusts the checksum to notice a race | 1 | Rejected. Races are routine on hot pages, and each would be one chance in 2^32 of a wrong page. |
| The same, with each holder's undo log to show which pages were just written | 1 | Rejected on paper. The log covers about one round trip, and a background reply may wait in a queue for many. |
| **The same, with a table of the last write to each span** | 1 | Chosen. |

The table has 512 slots of 8 bytes for each data lane. It is made at the first request and dropped after ten quiet seconds, so a calm write pays one branch. A collision only
sends a decode to the fallback. A holder no longer verifies the pages that it sends for a direct decode, since the sum is verified.

Any k holders will do, so the owner asks those that owe it the fewest replies. In `a_holder_that_is_slow_to_reply_does_not_set_the_pace_of_a_rebuild`, a holder that never
replies holds up one decode, where before it held up all. A new parity has no such choice: it needs every data lane, so a slow survivor still sends its share of those, and
still has to rebuild the lanes that it inherits.

## What it cost the simulator

With the fallback rare, the planted bug `one-epoch` was caught once in 4,000 seeds. Turning direct decodes off in two seeds of five did not help. The reason was
the index walk, which decodes a lane's first page at once, and that is the page that every write changes. With both off in a quarter of the seeds and in the scenario that aims at the
rule, it is caught three times in 3,000. `snapshots-agree` is caught by seeds 3 and 8, since a decoded page may fail its checksum there only after a bit was flipped.

## Results

[records/scale.md](records/scale.md#a-death-at-a-real-size) has the latencies. An `MGET` of 5,000 cold keys of 1 KB, with the background rebuild stopped and a relay between the nodes, took
57.7 s before and 0.35 s after on a busy machine, and 0.29 s after on a quiet one. All its pages are requested at once, but a lane keeps only 2 MiB of them in flight, so that such a burst
does not fill the links ahead of writes.
