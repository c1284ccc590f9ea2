# 104 A restore that fits

Subject: backups. State: current.

A restored value keeps its dictionary, and a lane is built within a bound.

**Problem.** A backup could be too large for the cluster that made it. [067](067-restoring-through-the-map.md) had each new lane train a dictionary on its first 2 MiB, and was tested with uniform JSON. Two other shapes of data broke it, on eight nodes at 4+2:

| data | at 75b45f2 | now |
|---|---|---|
| Every value starts with one byte, as with pickle. One in six is JSON, and the rest are tokens. Nodes of 128 MiB are a third full. | no slot is restored | restored, with a peak of 67 MiB a node |
| One hash tag compresses very well, and the other lanes are noise. Nodes of 256 MiB are a tenth full. | that lane fails, and its node reaches 771 MiB | restored, with a peak of 65 MiB |

In the first, writes skip values whose first byte has lately not compressed. A live lane repacks them later, and a restore has no later. In the second, a node's first lane decided for all that there was nothing to compress.

| option | |
|---|---|
| Try every value, and train again after a useless result. | Mends both cases, by luck: the first 2 MiB may still mislead, and one small dictionary may not do what a lane's several did. A test's lane of 174 KB with three dictionaries comes back as 9.9 MB when it has to train. |
| Copy the lanes' bytes. | Exact, but only into the same slots and hash seed. |
| Copy the dictionaries, and try each value with all of them. | Needs no word from the source about each value, but compresses it up to four times. |
| **Copy the dictionaries, and give each value the one that it had.** | One compression, and the same bytes as before. |

A dictionary is copied only if it saves more than its own size in the slots that are read, which one walk of the old index tells. Otherwise a restore into many more stripes would put a large dictionary into every small lane.
Its age starts again. With its old age, a restore of last week's backup would retire it at once, and expand the records before the node had trained another.

An RDB file has no dictionaries, so a lane that is given none still trains one. It tries every value, uses another lane's dictionary only if that suits its own samples, and after noise samples again whenever it has doubled.

**The bound.** A lane was built to any size up to the format's limit, and only then found not to fit. Now the builder stops at the length that the node would let the lane have, and a node builds only as many at once as its room for lanes would hold.
The old lane that each is reading is not bounded, since its log must be replayed on all of it. `backup verify` gives the size of the largest, and of the whole.

**What is not exact.** A lane has four slots for dictionaries. When many old lanes go into one, the values of a fifth dictionary are compressed with another. Slots are alike as a rule, so that costs little, but under hash tags it may cost much.

**A key twice.** The builder called every failure "the lane is full". An RDB file with one name as a string and again as a set thus failed with wrong advice, after `--replace` had dropped the cluster's keys.
Refusing such a file would take a table of all its keys, so the later key counts, as it already did for two strings.
