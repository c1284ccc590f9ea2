# 5102 A round over all masters found a hot key twice

Subject: clients. Kind: bug. State: current.

`KEYS` for a hot slot's tag, at every master, gave each key once for each front and once for the owner.

**Found by** k41.

**Cause.** Every front forwards such a search, for the sake of a client that asks only the slot's node ([4006](4006-a-search-at-another-front-found-nothing.md)).

**Fix and cost.** [Fronts are off by default](5100-fronts-are-off-by-default.md). With them on, the bug stays, and that entry shows why.

**Test.** `by_default_a_crowd_changes_nothing_that_another_client_sees`.
