# 1606 A takeover asked for room that it never used

Subject: files. Kind: bug. State: open.

A restarted owner no longer waits for room to align with tails that it cannot choose, though a cut that nobody has room to keep or retract still waits.

**Found by** a fixer (a model), while trying the known issue of [204](204-a-full-tmpfs-cost-lanes.md).

**How it showed.** An owner with a large unsaved write was restarted in a full tmpfs. Its keys stayed out, although enough other holders had room to keep its cut.

**Cause.** Before it took a fenced holder's reply, the owner made room to align with that tail. For a shorter tail, that is room to undo the whole write. But a tail that does not outrank the owner's own is never chosen.

**Fix.** It makes room only for the tails that outrank its own. That costs nothing.

**What is left.** If no other holder has room either, the owner must retract the write, which takes as much of its log again. As a trial, every write reserved that room in advance. That failed at first, which is how the cause above came to light. It may also be why the trial of [1460](1460-three-outages-that-stay.md) failed.
With both changes, the known bug's test passes. We kept only the first. The reserve doubles the owner's log for every unsaved write in every state directory, which the bound on a node's memory does not allow for. It would not help an heir, and the directory's own reserve already covers ordinary values unless another program seizes each block as it is freed.

**Tests.** `an_owner_that_restarts_in_a_full_tmpfs_serves_while_others_can_keep_its_cut`, and `known_bug_a_takeover_waits_while_no_holder_has_room_to_keep_or_retract_its_cut`.
