# 330 Reads that needed room in a tmpfs

Subject: files. Kind: bug. State: current.

A holder with no room is treated like one that is away.

**How it showed.** In the simulator, with a full tmpfs:

- A `GET` of an expired key got `OOM`, at an heir with no room, and at any owner whose parity held a delta back.
- A takeover waited for a parity that had no room for its cut, so the lane's keys were out.
- A dead node's keys got no answer, if their decode went to a parity that was holding back another lane's stream.

**Cause.** [204](204-a-full-tmpfs-cost-lanes.md) made whatever has no room wait or fail. But a read removes the expired key that it meets, and a parity that holds a stream back is still reachable, so nothing went around it.

**Fix.** A holder with no room is treated like one that is away.

- A transaction may write whatever room there is, even to a cached page, and only its commit is refused. A read that cannot commit a removal is answered at a time that witnesses keep, as in a stalled lane.
- A parity also tells the owner when a cut waits. Witnesses then keep the cut in its place, and the owner serves reads. It makes no delta until that parity has aligned [cut-confirmed].
- An owner asks no full follower for a snapshot, and a client's decode asks every parity once it has waited for three ticks.

**Cost.** A write that gets `OOM` for a full follower runs to its end first. A slow decode costs a second residual.

**Tests.** `a_key_expires_at_an_heir_that_has_no_room`, `a_key_expires_while_a_parity_holds_a_write_back`, `a_takeover_does_not_wait_for_a_parity_that_has_no_room_for_the_cut`,
`a_cut_that_a_full_parity_lacks_stays_once_it_is_read_though_all_who_followed_it_die`, `a_dead_nodes_keys_are_decoded_past_a_parity_that_holds_a_write_back`.
