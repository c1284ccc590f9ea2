# 1853 A long string needs room beside the old

Subject: memory. State: current.

Overwriting a string of over 1 MiB takes room for both strings, and that stays a known issue.

**Who found it.** A tester of values (a model), as a lead.

**How it showed.** On six nodes of 160 MiB, a string of 8 MiB was stored, and each overwrite got `OOM`.

**Cause.** The new string is built in a draft in the same lane. A lane may grow only as far as another node could take it over, and there that is under 16 MiB.

## Options

These were weighed by reading, and none was built.

- **Free the old string first, or overwrite it in slices.** A failure in between would lose a saved value.
- **Overwrite it in one transaction.** A follower applies a delta in one turn, which is why a delta has at most 3 MiB.
- **Let the draft take [the overdraft](1417-an-overdraft-for-workers.md).** That is meant for a few pages. With 8 MiB more, the lane might fit on no other node if its owner died during the write.

A fix would set room aside for a lane's longest string when that is first stored. It would refuse that first write on the same small nodes.

[2021](2021-a-lane-holds-both-strings.md) has since built an overdraft for such drafts, and undone it.

**Test.** `known_bug_a_long_string_cannot_be_overwritten_without_room_for_both`.
