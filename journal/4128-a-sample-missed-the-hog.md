# 4128 A sample missed the hog

Subject: clients. Kind: bug. State: current.

Users' shares of the long replies were judged by 64 buckets, which seldom held the eight huge replies that filled the budget.

**Found** by rights9-1: 179 of 200 repeats of another user's pops got `DONE`, and 7 of 10 workers lost their jobs in one failover.

**Fix.** The sample counts only if it has 32 replies, all of the requester's own user, that account for half of the lane's. Otherwise the whole table is read. An exact count for each user would have had to survive rollbacks and takeovers, and the first page has no room for one.

**Cost.** A lane whose long replies have reached their limit may read 4 MiB of buckets, once for each eighth of the largest share or 1,024 replies. In a rebuild it waits for those pages.

**Test.** `a_few_huge_replies_in_a_large_table_give_way_before_another_user_s`.
