# 518 Heirs took the room of the logs

Subject: files. Kind: bug. State: current.

A node's room lacks its files and what is yet to be stored in them.

**How it showed.** `the_keys_of_a_dead_node_are_read_though_no_node_has_room_for_their_lanes` failed now and then, in 2 runs of 30 on a loaded machine. After a fourth death, a node and its files took over 100% of its `--memory`. The runs that passed took 97% to 99%.

**Cause.** A node counted the larger of two sums: what its lanes had reserved, and what its files took. The files hold logs, checksums and a reserve too, 5.5 MiB of this node's 96.
An heir's file fills only as it is rebuilt, so during a rebuild the first sum was the larger, and those bytes were offered to further heirs. [519](519-room-was-given-twice.md) is a second cause.

**Fix.** The room that a node offers lacks all its files, and on top of that whatever its lanes have reserved and not yet stored. The same goes for the room in its tmpfs.

**Cost.** A node with a state directory takes that much less in heirs, so a cluster that has lost more than two hosts has a few more stand-ins.

**Test.** `a_node_offers_no_more_room_during_a_rebuild_than_it_will_have_afterwards`.
