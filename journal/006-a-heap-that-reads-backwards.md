# 006 A heap that reads backwards

Subject: memory. State: replaced in part by 027.

A block has only a trailer, so that compaction can find the topmost.

> **Replaced in part by [027](027-a-chart-outside-the-lane.md):** the free lists.

**Problem.** A lane's waste is multiplied by the code, so its length must stay within about 6% of the raw data
under constant rewrites, and come back there after deletes. Every page that a write touches is checksummed and sent
to each parity, so the heap must also be quiet. And all of it, free lists included, must be in the lane's bytes.

(The free lists have since left the lane: see [027](027-a-chart-outside-the-lane.md). The rest stands.)

**Layout.** Compaction needs the *topmost* block, and a header cannot be found from a block's end. A footer as
well would cost bytes that a 124 B pair does not have. So a block has only a trailer, and the index points at its
end: value, key, expiry (6 B), lengths and tag (3 B). There is no padding. A 100 B value with a 24 B key and an
expiry takes 133 B, where the model in `002` had 136. A value that grows a little keeps its start, so appending is a
small delta. Holes are merged at once, and listed in 128 classes whose heads share the first page with the header.

**Measured** with `cargo run --release -p stripewell-keyspace --example workloads -- 3500`, by changing the
constants in `tend/compact.rs` and `heap/`. That is a 4 MB lane, as in a small cluster. Ratios are length over raw
bytes; "moved" is compaction's share of all bytes sent to the parities. All but the last of the smaller choices below
were measured before that one was made, which adds a point to "moved".

| compaction | 100 B-4 KB rewritten: worst ratio | moved | then half deleted | drift of `002` |
|---|---|---|---|---|
| none | 1.173 | 0% | 2.31 | 1.58 |
| the top moves if a hole fits, above 2.5% free | 1.106 | 11% | 1.04 | 1.57 |
| and holes are widened above 5% free | 1.069 | 15% | 1.04 | 1.08 |
| **and holes are widened above 4% free** | 1.058 | 22% | 1.04 | 1.07 |
| and holes are widened above 3.1% free | 1.048 | 29% | 1.04 | 1.06 |

4% is the laziest of these that stays under 1.06 (`025` later made it 2.8%). Half the keys' going costs 1.7 B of deltas for each byte won,
of which 1 B is zeroing the top; the drift case costs 2.9 B.

**Wrong guess.** That best fit alone holds 1.04 under rewrites, as the model said. It does in a large lane (1.044
at 60,000 keys). In a small one the live bytes wander by several percent and the top remembers their peak. Small
lanes pay for their ratio in traffic: 22% moved at 3,500 keys, 2% at 60,000.

**Widening.** A broom goes down the heap gathering holes into one. It resumes where it stopped, so it meets
the holes that have had longest to collect. A block in its way goes into another hole if one fits, and else slides
across. Sliding alone moved 46% on the mix, against 22%; on 100-300 B values it was the better one (22% against
38%), and the mix decided. A record larger than half of all the free bytes is passed over, and slid down once half
of them have gathered beneath it.

**Smaller choices**, on the same rewrites:

| choice | result | the other way |
|---|---|---|
| holes under an eighth of the mean record (128 B at most) are not listed | 6.8 pages a write | 7.7, at the same worst ratio |
| a record keeps its start only if its size changes by under a sixteenth | 1.040 and 2% moved at 60,000 keys | whenever it fits, down to half: 1.057 and 22% |
| a search reads up to four holes of a class | 1.040 at 60,000 keys | one hole: 1.045 |
| the broom's hole is filled from below, like any other | 23% moved | from above, so as not to meet the block again: 22%. Not worth its code |

**Cost.** A write at a new size sends about 8.5 extents on 6.8 pages, 1,159 B in all. One at
the same size touches only its record. After half of a lane of 100 B values is deleted it rests at 1.18, not 1.13:
holes under the thresholds stay, and the index shrinks late.
