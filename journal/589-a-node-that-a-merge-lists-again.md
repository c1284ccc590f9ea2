# 589 A node that a merge lists again

Subject: map. Kind: bug. State: current.

A peer that has forgotten it says so, and it takes a new id. No stream is begun twice.

**How it showed.** In random forks, a running node stayed silent for good after the merge. It and its peers called each other's frames malformed.

**Cause.** One side had dropped the node, and its members had forgotten their streams to it. The merge lists it again under the same id, and it has forgotten nothing.
So one end began at offset zero. The other skipped those frames as repeats, and would have taken the first that began at its old offset. Its own unacknowledged frames could be delivered twice. Neither was seen to give a wrong answer.

**Fix.** Two ids have one stream each way, ever. A node exchanges no frame with an id that it has forgotten. Once its map lists that id again, its preamble has zero for a protocol version, which says so.
The other waits until it has the sender's map, and then joins under a new id and offers its lanes, as any dropped node does. It needs no state directory for that.
It stays if its map has dropped the sender since. At first it did not, so one node that woke late could make many healthy ones leave.

So an acknowledgement of bytes that were never sent now proves a [snapshot](220-a-node-that-went-back-to-a-snapshot.md) on a link that has received nothing, too. The peer used to skip that link's frames as repeats.

| not chosen | because |
|---|---|
| Begin the stream again at both ends | The reset does not coincide with a new epoch, so deltas of the present one would be lost. Lease requests, fetches and waiting messages would each need a reset too. |
| Forget no stream | Every dead node would keep its unacknowledged frames in its peers' memory. |

**Cost.** The node's lanes are away for about 0.2 s more after the merge, and may be rebuilt meanwhile. It needs a controller to come back.
If each side has dropped nodes of the other, more than m may leave at once. They are only away.

**Result.** Of 1,200 random forks with a k of m+2 or more, 14 failed before and none after. Of 640 in which up to m nodes also died around the merge, 30 and none.
Of 1,600 with narrow codes, 53 and 13. Those 13 failed before too. In ten of them, some node was left without the stored map.

**Tests.** `a_node_that_a_merge_lists_again_reaches_its_peers`, `a_node_of_a_wide_code_that_a_merge_lists_again_keeps_its_pages_under_a_new_id`, `a_stream_that_was_forgotten_is_never_begun_again`,
`a_node_that_a_peer_has_forgotten_takes_a_new_id_once_it_has_that_peers_map`, `an_acknowledgement_of_bytes_never_sent_proves_a_snapshot_on_a_new_link_too`,
`a_node_keeps_its_id_if_the_peer_that_has_forgotten_it_is_no_member`, `a_node_keeps_its_id_if_it_is_forgotten_in_a_later_map_or_in_another_cluster`.
