# 592 A stand-in that was never rebuilt

**How it showed.** Seed 9503686 ends with a 2+3 stripe that is never repaired. Four hosts had failed or fallen silent within three seconds, some of them twice. One node then had both a stand-in and a new parity, and neither was ever whole. Three whole lanes remained, so nothing was lost.

**Cause.** Not traced. Nothing is [unsettled](522-a-forgotten-move-and-a-narrow-code.md), so the stripe waits for no vote. The stand-in's takeover seems not to end: its lane is shorter than the parities, and none of them is at rest.
A living host stays idle meanwhile, as a layer above a lost one, so this may be a case of what [500](500-living-layers-above-an-ended-one.md) leaves open.

**Open,** and no fix was tried.

**Test.** `known_bug_a_stand_in_and_a_new_parity_of_a_narrow_stripe_are_never_rebuilt` runs the seed, so a change to the simulator's timing can make it miss the bug.
