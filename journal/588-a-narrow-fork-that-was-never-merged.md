# 588 A narrow fork that was never merged

**How it showed.** The recorded check split a 2+2 cluster unevenly, let the lesser side act, and set the store back. Once the firewall was gone every node ran, but thousands of slots stayed refused, in nine runs of nine.
`status` said to restart the lesser side's nodes, which then could not join.

**Cause.** Each side had replaced the other's half of some stripes. The merge took both to have saved writes, and they agreed on no place. That one conflict kept the whole map from being merged.

**Fix.** Since [522](522-a-forgotten-move-and-a-narrow-code.md), a side that lacks k of a stripe's holders cannot run it without a vote. The map records its last vote, so a side that has won none since the fork has saved nothing there, and yields.

**Test.** `every_narrow_stripe_is_merged_once_an_uneven_partition_heals`, and `uneven-reject` in the recorded check.
