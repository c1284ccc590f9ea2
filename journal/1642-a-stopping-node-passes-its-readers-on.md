# 1642 A stopping node passes its readers on

Subject: clients. Kind: bug. State: current.

Before a node redirects a blocked `XREAD $` in a planned stop, it sends the next node the ids that `$` stood for.

**Found** by the project itself, which listed both cases as left over in [1373](1373-a-blocked-reader-stays-at-its-node.md).

**How it showed.** A reader skipped the entries that were added between its node's last look and its own new request. That happened in a planned stop, and in a drain if the reader had blocked under 50 ms before, behind an unsaved write.

**The cause.** A node that ends cannot relay. And a reader learned only at its next look, 50 ms later, that the write from which it took its place [had been saved](1209-a-readers-place-must-be-saved.md). If the lane left first, it gave the place up.

**The fix.** The stopping node sends each place to the node that it will name, under a hash of the client's host, user, name and library, and of the request. The next equal request there takes it, once, within 5 s. With no heir that node is another holder, which then relays the read.
A reader now keeps the gate of the write that it saw, as a reply does, and is woken when that write is saved. The timer is gone.

1373 rejected such places, since two readers can look alike. That still holds: a twin that asks in the moment of the redirection takes the place, and the first reader starts from its new `$`, as it always did. So moves keep the relay, and only stops use places. An error with the ids would be exact, but would end every such reader in every rolling restart.

**Cost.** One more message in version 3.

**Tests.** `a_blocked_xread_of_new_entries_skips_none_when_its_node_is_stopped`, `a_reader_that_has_just_blocked_behind_an_unsaved_write_keeps_its_place_in_a_stop` and `readers_that_have_just_blocked_behind_unsaved_writes_keep_their_places_in_a_drain`.
