# 1212 A removal keeps a set packed

Subject: memory. Kind: bug. State: current.

Removing members never turns a packed collection into trees.

**Who found it.** A tester of commands (a model), as commands-1.

**How it showed.** In a full cluster, `ZREM` of two members, `ZPOPMIN` and the trims got `OOM` on a board of 450 members with scores such as 7.5.

**Cause.** A change of one member keeps a set packed while its stored run fits 8 KiB. A change of several went by raw bytes, in which each score counts as eight. So a removal made trees of the set, which need more room.

## The fix

What is left of a packed collection is packed, with no test of its size. Making the two measures agree would have left the sets that are stored already.

**Tests.** `several_members_are_removed_from_the_longest_packed_set_in_a_full_lane`.

**Cost.** None.
