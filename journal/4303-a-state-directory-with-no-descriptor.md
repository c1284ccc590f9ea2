# 4303 A state directory with no descriptor

Subject: files. Kind: bug. State: current.

A node acts on a vote or a map only once it has recorded that, and its state directory has descriptors of its own.

**Found by** core8-1, core8-2 and core8-6, with nodes that had run out of descriptors.

|find|how it showed|cause|
|---|---|---|
|core8-1|An heir was restarted, and two failures then lost 1 to 5% of the keys.|Each map opened the file of tenancy, and removed it if that failed. The next process could not vouch for the lane that had never been begun.|
|core8-2|After a change of the map and a restart, the whole cluster was closed.|A vote that could not be written made the last one void, and was answered all the same.|
|core8-6|An heir did not serve its lanes.|It could not make their files.|

**Fix.** There are two layers, since no reserve covers every error.

1. The directory holds three descriptors back. A step that finds no other runs again with those, and closes what it has opened. That serves new lanes, the growth of closed files, and every record.
2. A failure now leaves the last record true. A vote that is not stored is not answered. The file of tenancy is open and has its room from the start, so no shortage can fail it. Any other error ends the node before it has sent anything.

To ignore a map whose tenancy cannot be written was the other option. But such a node would look alive, and hold its stripes up for good.

Only a shortage withholds a vote. At first any error did, but for a directory that was gone, and a `chown` of the directories then stopped every failover (zones9-3). Now the last vote's file is kept open, and takes the vote if its path fails. If that write fails too, the next process finds no vote. Test: `an_error_that_is_no_shortage_does_not_keep_a_node_from_voting`.

**Cost.** Five more descriptors for each node. If the tmpfs of most voters has no room for a vote, even in the reserve, the map stands still until there is. Only the nodes' logs say why.

**Tests.** `scripts/no_descriptors.rs` in the simulator, `a_vote_that_cannot_be_stored_is_an_error_and_leaves_the_last_one_and_the_tenancy`, and `a_directory_works_in_a_process_that_has_no_descriptor_left`.
