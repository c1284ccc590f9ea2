# 710 The simulator draws the recommended layouts

Subject: testing. State: current.

Most seeds now have a layout that the guide recommends, no seed has k ≤ m, and each planted bug is hunted only in the seeds that can catch it.

## The problem

An audit worked out that 0.75% of seeds had the default code, 6+2, and that none of those had parity nodes. The searches and most scripts ran at 2+2, which `init` now refuses.
A prototype gave the guide's layouts to the seeds from 10^12 on. The suite never ran those, and they had no scripted scenarios.

## The layouts

One table in `layout.rs` gives each code its share: 38% for 6+2, 18% for 4+2, 6% for 10+2, 5% for 8+2 and 8+3, and a third for 2+1, 3+1, 3+2 and 4+3.
Three in ten of the layouts of up to 14 hosts have several nodes on each, which gives parity nodes, and 35% have racks. A quarter of all seeds begin with a scripted scenario on one stripe, at 3+2, 4+2, 6+2 or 4+3.

|on a busy machine|release 0.1.0|now|
|---|---|---|
|turns in a seed|21,500 (400 seeds)|27,700 (2,500 seeds)|
|CPU time of a seed, with the new layouts alone|0.17 s|0.21 s|
|histories of the suite's searches|37,410 (the prototype's count)|54,154|

The searches moved from 2+2 to 3+2 with the same bounds, and still catch the same rules. They grew, since there is one more machine to strike. Cutting their bounds would have kept the time and lost histories, so they were left.
The guess that wide layouts would triple a seed's cost was wrong. The profile of a run is flat: no function takes 4%.

## Scripts no longer depend on the drawing

Scripts began from whatever seed 0 drew, so any change to the drawing changed their latency, clocks and controllers. They now begin from `Scenario::plain`, and name their code.
That showed five scripts of hurried rebuilds to have passed by luck: they need an heir with a small allowance of memory, which one miniature node in four draws. They now ask for it.

## Hunting planted bugs

The suite kept a pinned seed for each of the six hardest bugs. Every change of the product made those stale, and the hunt then ran from seed 0, mostly through seeds that had no backup or no caching client.
`aim.rs` now says which scenarios bear on each rule. The hunt draws every seed's scenario, runs only those, and gives up after 20,000 runs. Three scripted scenarios were added, for the rules that none aimed at.

|rule|caught by, of any seeds|of aimed seeds|
|---|---|---|
|`lapse-invalidates`|0 of 220|5 of 20|
|`answer-in-stream`|1 of 220|4 of 4|
|`count-commits`|0 of 220|4 of 4|
|`verify-recovered`|2 of 145|4 of 4|
|`backup-under-lease`|0 of 220|5 of 17|
|`backup-ranks-by-map`|0 of 220|5 of 74|
|`room-first`|0 of 220|3 of 196|
|`lease-quorum`|pinned at seed 479|4 of 4|
|`lease-same-epoch`|pinned at seed 2111|1 of 85|
|`hear-majority`|not hunted|3 of 12|

A first aim for `outwait-lease`, at owners that are cut off, caught nothing in 71 seeds: silence takes longer to notice than a lease lasts. An owner that is replaced at once catches it in 5 of 37.

## Tests

`most_seeds_have_a_recommended_layout_and_none_a_code_that_is_refused`, `seeds_pass_and_reach_every_rare_path`, `every_planted_bug_is_caught`.
