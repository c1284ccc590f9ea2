# 4130 A gap closed unrelated patterns

Subject: clients. Kind: bug. State: current.

A user with the one channel `lobby` could have the subscribers to `*:alerts` and `lobby-admin:*` closed.

**Found** by rights9-3, in a check of [4104](4104-any-user-closed-every-subscriber.md).

**Fix.** A rule with no wildcard is matched against each subscription's pattern. Two patterns are still compared only up to their first wildcards, which errs towards closing.

**Cost.** None.

**Test.** `a_gap_in_one_channel_closes_only_the_patterns_that_match_it`.
