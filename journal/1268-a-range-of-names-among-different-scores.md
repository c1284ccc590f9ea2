# 1268 A range of names among different scores

Subject: backups. Kind: bug. State: current.

`ZREMRANGEBYLEX` removed other members than at the source, so a name is now sought over the ranks, and an import copies such a set.

**Found by.** A tester of the live move (a model), as moving-10.

**How it showed.** With the members a to d at scores 0 to 3, the source removed b and c, and the import removed none. `cut-over --compare 10` missed that in 2 of 4 runs.

**Cause.** A name was sought only among the members with the lowest score, since Redis specifies nothing else.

**Fix.** If the scores differ, a binary search over the ranks finds the name. That agrees with Redis wherever the names are in order. Elsewhere Redis's answer depends on its encoding and on the random levels of its skip list, so nothing can match it. A lane therefore refuses to replay a range of names over different scores, and [the key is copied](1267-keys-are-copied-in-place-of-a-command.md). Copying for every such command would have had large indexes with equal scores dumped at each removal.

**Test.** `a_range_of_names_among_different_scores_gives_what_the_source_got`.

**Cost.** One more look-up for each end of a range of names.
