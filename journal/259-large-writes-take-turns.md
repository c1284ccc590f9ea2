# 259 Large writes take turns

Subject: memory. Kind: bug. State: current.

Many owners took their parity nodes beyond the bound.

**How it showed.** Scripts that rewrote 2.7 MB at every data node took all four parity nodes of a pod at 10+2 to between 131 and 143 MiB, of 128.
A hard limit would have killed both parities of a group at once.

**Cause.** A follower cannot refuse a delta. Each owner bounded what it had in flight, but could always send one more write, and nothing bounded the sum of all owners.

**Fix.** A write that is larger than its owner's share of a follower's buffers first gets a permit from every follower (`permits.rs`). A follower permits a 32nd of its
memory at a time, or one write. Owners ask in the order of the followers' ids, so none waits for another in a circle. A permit is returned once the write is saved, and lapses after 2 s.
No answer depends on one.

We did not set room aside for each owner instead. At 6 MiB each, that takes a third of a small node's capacity, whatever it stores.

**Cost.** One new message between nodes. A large write runs twice, and waits a round trip for each follower. A node makes one at a time, and its lane's other writes may wait behind it.
Large means over 128 KiB on small nodes, and over 4.6 MB in a full pod of nodes of 14 GiB, or a quarter of that while much is unsaved. Without `--memory`, nothing changes.

**Tests.** `large_writes_of_many_owners_keep_their_parity_nodes_within_their_memory`. Those in `permits.rs` lose messages and lanes in mid-permit.
