# 204 A full tmpfs cost lanes

Subject: files. Kind: bug. State: current.

No change begins without its room; writes get `OOM` instead.

**How it showed.** The store filled its tmpfs until writes got `OOM`, and overwrites went on. After a restart of every process, most keys were gone. With a death instead, the dead node's keys stayed out for good.

**Cause.** Only a lane's growth asked for room. A log, the undo file or an heir took what it needed in the middle of a change, and if there was none the lane spilled into private memory and its files were abandoned.
And without `--memory` nothing was left for a rebuild.

**Fix.** No change begins without its room [room-first].

- An owner refuses the write with `OOM`.
- Any other holder leaves the message in private memory, with all that follows from the same sender, as if the network were slow. A parity tells the owner, which refuses writes until that delta is held.
- An heir caches the pages that it decodes and has no room for, so reads go on. They stay absent in its files, and its rebuild waits.
- A node whose return waits for room says so in its heartbeats. Its lanes go to heirs and stay as layers, unless their stripes are short.
- A new lane with no room even for its header takes no message. The record of tenancy stays behind meanwhile, so a restart begins it again, empty.

So that a full tmpfs seldom comes to that, the directory holds a reserve of 3 MiB, which only logs and returns may draw on. Safety does not rest on it: another program can take the room as it is handed over.
Growth also stops at the same share of the node's part of the tmpfs as of `--memory`. That part is what it uses, and an even share of what is free among its host's nodes.

**Cost.** 3 MiB of tmpfs a node, and without `--memory` the capacity that `--memory` would cost. One new message. A few comparisons for each write.
While a parity has no room for a delta, the stripe's lanes get `OOM`, even for deletes. Reads go on ([330](330-reads-that-needed-room.md)).

**A cut with no room.** A cut that is not saved may be shown only once m others keep it in their files, or a later owner could begin without it. So an owner that restarted with a large write in flight waited while its stripe was full.
But if k holders lacked that write when they were fenced, it was neither saved nor shown. After 0.3 s such an owner now retracts it, and serves (`unshown_cut.rs`). The write's client has had no answer, and it may still take effect under a later owner.

**Still open.** A takeover waits if its new owner has no room for the cut or its retraction, reserve and all. It also waits if too few holders have room for the cut, and the owner is an heir or under k holders are known to lack it.
One that is away may have witnessed it, so then no answer is safe. The lane's keys are out until there is room, and `status` does not say why.
It took a program that seizes every block as it is freed, and large writes in flight at a restart. No write was lost.
`known_bug_a_takeover_waits_while_no_holder_has_room_to_keep_or_retract_its_cut` shows it.

**Tests.** `a_write_that_the_files_have_no_room_for_is_refused_and_the_lane_stays_kept`, `the_reserve_lets_logs_grow_in_a_full_file_system_and_lanes_not`,
`a_parity_takes_no_delta_that_it_has_no_room_for_and_its_owner_then_refuses_writes`, `a_lane_whose_node_has_no_room_to_take_it_back_is_left_to_an_heir_and_stays_a_layer`, `a_node_leaves_room_in_its_tmpfs_for_the_lanes_that_it_may_inherit`,
`a_takeover_retracts_a_cut_that_no_other_holder_has_room_for`, `a_cut_that_has_been_read_is_not_retracted_while_its_witnesses_are_away`.
In the simulator another program fills a tmpfs, once or again and again, while nodes restart. The oracle excuses nothing for that, and catches a breach of the rule.
