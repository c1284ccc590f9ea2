# 202 A late write undid later ones

Subject: clients. Kind: bug. State: current.

A connection writes to no lane that has come back since it was made.

**How it showed.** A host froze for 5 s. A client timed out, sent its `SET` again to the heir, and went on to later values. The host woke and took its lanes back,
and then ran the first request, which had waited in the network. Stock redis-py lost 14 of 20 keys so. Requests in the listen queue did the same after a pause of 2 s, as did
delayed ones after a drain was cancelled.

**Cause.** A connection outlived its lanes' absence, and nothing in a request tells its age.

**Fix.** A request is younger than its connection, and no more is known. So a node stamps each connection, and each arrival of a data lane (`node/src/ownership.rs`).
A connection that is still in the listen queue, a handshake or a login gets the stamp of when the queue was last seen empty.
If its handshake took 10 ms or more, it gets the stamp from before the first answer to its SYN, since its request may have been held up with the last ACK.
The kernel tells that time by its count of answers, or else by its first sample of the round trip. A SYN cookie gives a sample too, by its timestamp. One with no timestamp counts as three minutes old. A write is refused if its connection is older than:

- the lane's return, however it left, and even if the connection was made after it had left, by a client with an old map;
- the lane's first arrival, if clients may have been sent here for it before: in a halt, when lost slots are shown at a living node, or by a version of the map that the node has missed;
- an absence of the node: a map that does not list it as up, or a pause of 2 s. That covers a halt, and a pause that no controller saw;
- any other first arrival, if the client has hung up. No map sent that lane's requests here before, and every heir has old connections that must go on working;
- that arrival, and the last map that listed an earlier process at the node's address. A node that was restarted empty cannot know which lanes its clients still expect there.

The refusal is `MOVED` to the same node, which then answers what it has received and closes. Stock clients follow that by themselves. Reads go on until then.
`ASK` would have proved a request recent with no new connection, but only for clients that send `ASKING` on the same one.

**Cost.** Each older connection that writes to a lane that has come back is made again, once for each batch of lanes. Requests that it had on the way at that moment get no answer.
An idle connection pays this at its first write, however long the cluster has been calm by then. For a flush the refusal is `TRYAGAIN`.
While the kernel answers with cookies, a client with no TCP timestamps cannot write for three minutes to a lane that has come back.
A request on an older connection costs one more look-up, and each accept one more system call.

**What no node can know.** A request that is delayed while its lane stays, looks like any other, as in Redis. So does one that a client has sent to a node where no map showed the lane.
Refusing that would take every old connection of every heir, and the requests that they have on the way. Only the client can end those, by closing with a reset after a timeout, which develop.md now says.

**Tests.** `tools/sim/src/late_requests.rs` has a script for each way. The simulator's checker now orders a write before any that a later owner has saved, the scenario `LateRequests` delays
requests past a return, and the rule `refuse-late-writes` is planted. `a_connection_in_the_listen_queue_keeps_the_stamp_from_before_it` and `a_connection_whose_handshake_was_held_up_keeps_the_stamp_from_before_it` cover the real port, with the test after it.
`a_lane_that_was_shown_here_in_a_halt_is_not_new` and `a_lane_that_may_have_been_here_in_a_map_that_was_missed_is_not_new` cover first arrivals.
The checker excuses only a write whose expiry had passed by its answer. That is answered only if it changes nothing: `a_late_write_whose_expiry_has_passed_is_refused_whether_or_not_it_would_delete_a_key`.
`known_bug_a_write_that_the_network_has_delayed_undoes_nothing_while_its_lane_stays` shows what is left.
