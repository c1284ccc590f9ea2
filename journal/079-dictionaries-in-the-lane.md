# 079 Dictionaries in the lane

Subject: memory. State: current.

A dictionary lives in the lane that uses it.

**Problem.** A compressed record is worthless without its dictionary. So a dictionary must survive every cut, roll-back, rebuild, move, restart and backup that
its records do, be right in a look back, and still go away in the end, since it is made of pieces of values.

## Where it lives

| option | verdict |
|---|---|
| In the map | Not built. Values would reach the controllers and etcd, a restored store could lose a dictionary, and a lane could not be read on its own. |
| Once for a node, in a lane of its own | Not built. Two lanes are cut at unrelated positions, and move to different nodes. |
| **A block in each lane that uses it** | Chosen. It needs no protocol at all: the order of a lane's deltas is the whole argument. |

The price is a copy in every lane, and a node has 80 data lanes. So a dictionary is at most a 64th of a typical lane, up to 52 KiB, and its size counts against it when it
is judged. With 2 GB of JSON on eight nodes, dictionaries took 0.4% of the raw size. The copies are not what is read: a node finds one prepared copy by the hash in
the lane's first page. That keeps one dictionary in the processor's cache rather than 80, which [051](051-what-compression-would-save.md) found to double the cost.

The hash also settles what a cut does. A cache by slot would be wrong after one, and the simulator catches that as `dictionary-by-content`. And it is the check
against damage, since a read does not verify its pages: a dictionary without its hash is never used, and its pages are verified and decoded again.

The slot and the raw length are in the record's trailer, and the counts of records in the lane's header. So a delete or an expiry reads no value, and the counts are
rolled back with everything else. "A whole pass saw no use of it" would have saved the counts, but a pass's progress is outside the lane, and would outlive a retraction.

A cold read needs the dictionary's pages, in one more round trip, but only once for each dictionary on each node. Fetching them ahead with the index was not built:
it would fetch a copy for every lane.

## One dictionary for all shapes

051 found that a dictionary for each shape gains 14%. That needs a classifier at each write, and a copy of each in every lane. Here, the two JSON shapes gave 3.70 and 3.44
apart, and 3.53 together, so a node has one. Field names take little room: 4 KiB gives nine tenths of what 52 KiB does on generated records, though only three quarters on
real ones, which repeat their values too. Dozens of shapes have not been measured.

## Training

Half of the samples are writes, which show a new shape at once, and half are stored records. With writes alone, a shape that is seldom written would be missing from
the next dictionary, and would swell when its own was retired; and a cluster with no writes could never begin. Samples are distinct keys, or a hot key would be both trained
on and held out.

A round takes 30 to 200 ms of another thread. So the interval doubles up to about four minutes while nothing wins, and is cut when writes begin to compress 5% differently.
A round first scores the present dictionary, and trains only if that has changed, or if a dictionary may now be twice as large.
Noise is found out by one call of the compressor on 100 KB, and never trained on.

**Wrong guess.** That the trainer's memory went when its thread did. Zstandard uses the C library's allocator, which kept 8.6 MB in each node: 0.035x of 2 GB. Fixing
its threshold for `mmap` gave that back.

**Wrong guess.** That the first writes after a round were the ones to compare later writes with. If the fields were renamed during a lull, those were already the
new ones, and no drift was seen: memory stood at 1.8 times its best when it was measured. A slow machine had hidden that. The comparison is now with the last writes before the round.

## Writes to part of a value

051 proposed to leave a value raw after a partial write, and to pack it again once it is idle. A record has no room for a time, and hashes whose counters are all
written now and then would be raw for good. So a value of up to 8 KiB is compressed again at once. A longer one is expanded, and *pinned* so that repacking leaves it alone.
A bitmap therefore changes form at most once.

**Not built.** The leaves of large collections are not compressed. They are 1 KiB each, and are searched and edited in place.
