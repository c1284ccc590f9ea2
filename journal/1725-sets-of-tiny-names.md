# 1725 Sets of tiny names

Subject: memory. Kind: bug. State: open.

Keeping sets of tiny names as trees brought decimal ids under the promise, but broke transactions and enlarged other sets, and was undone.

**Found by** a developer (a model), in [450](450-collections-that-stayed-trees.md).

**Cause.** A packed member has one byte for its length, and at 6+2 a lane may take only 1.226 times the raw data. A set of item ids of three or four digits is one of Kestrel's shapes.

**What was built.** Sets were packed up to 1,024 members when trees cost more. Since [1003](1003-rows-of-the-bits-that-differ.md) a tree takes 2 B for such an id, and about 150 B for the set. So a set of over 128 names that averaged under 4.5 B became a tree, which needs no new format.

|members|of the ids|lane over raw data: packed, by arithmetic|as a tree, measured|
|---|---|---|---|
|140|0 to 999|1.39|1.01|
|200|0 to 999|1.37|1.11|
|900|0 to 999|1.35|0.90|
|140|1,000 to 9,999|1.28|0.75|
|1,000|0 to 9,999|1.26|0.91|

## Why it was undone

A tester (a model) who reviewed it found two regressions, as third-protection-3.

- A tree gains only on names of like length from a small alphabet. We had measured only decimal ids. Random names of 2 to 6 B took 15% more.
- A tree is copied member by member. A transaction of twenty `COPY`s of such sets was refused, where 0.2.0 runs four hundred.

A narrower rule would mend the first, but not the second. A refused transaction is worse than a tenth more memory.

## What else was weighed

- **Up to 128 tiny names.** The two forms cross at 40 to 60 members, where both are over the promise. A tree whose key expires also has an entry in the list of bulky keys, which would take most of the gain below 128.
  A packed form for decimal names would help. Every form byte is taken, and the unused encodings need 3 B, so it gains only a byte a member, for a new format of lanes. It was not built.
- **Sorted sets of over 512 short, random names.** A name of 16 random bytes with a score of six digits may take 27 B. The name, the score in both trees and the hash that links them take 26 to 28 B before any leaf's header or free space. So no tuning of leaves can do it. It needs one tree, and an index by name that points into it and follows every split. That was not built. These sets are over 8 KB, and so none of Kestrel's shapes.

**Test.** `known_bug_a_small_set_of_tiny_ids_passes_the_promise`.
