# 231 A forged object killed every node that restored it

Subject: security. Kind: bug. State: current.

Every number is checked, a reader's panic stops only its thread, and no lane gets a third restorer unasked.

**How it showed.** A part of 64 bytes said that its lane was 4 GiB long, with its checksums put right. The node that read it aborted, and so did each heir, until the other slots' keys were lost too.

**Cause.** The reader trusted an object once its checksum was right, any panic stops a node, and a closed lane was loaded by whoever owned it next.

**Fix.** Three lines of defence.

1. Every length, offset, position and count of a name, manifest, span or delta is checked as it is read, and a walk of a lane's keys has a bound, since the fuzzer found cycles.
2. The fuzzer also tripped twelve of the keyspace's own assertions, which lie on the path of every request. So a panic while a lane is loaded stops only that thread, and is the lane's error. `backup verify` and `export` exit with an error.
3. Whatever else may kill a restorer, a closed lane that has lost two owners is suspended until the command is run again.

**Cost.** Two failures of a lane's owners during one restore now need a second run, whatever their cause. A contained panic leaks its thread and that lane's memory, once for each run.

**A lane's size.** A forged log could still make a reader touch 4 GiB for about 12 MB of objects, on every node at once. A bound by the size of the objects would refuse a true backup of values that are zeros,
and one by the node's limits a restore from large nodes into small ones. So the bound is their sum: twice the objects, and the longest lane that the node may hold.
A true lane is refused, as damaged, only if it has grown by more zeros than that since its checkpoint, and so never by nodes as large as its own. [361](361-a-huge-object-was-read-whole.md) bounds the objects themselves.

**Tests.** `a_node_reads_no_lane_that_is_longer_than_its_objects_and_its_own_limit_allow`, `a_log_is_refused_before_it_touches_a_page_beyond_what_can_be_spared`, `no_number_in_a_copy_or_its_log_is_trusted`, `no_number_in_a_name_a_manifest_or_a_segment_is_trusted`, `no_byte_of_a_lane_keeps_its_reader_busy_for_ever`, `a_panic_in_a_load_is_its_outcome`,
`a_lane_is_not_handed_to_a_third_restorer_until_the_operator_asks_again`, `a_lane_that_has_cost_two_owners_is_not_loaded_by_a_third`.

**Afterwards.** A release build, which cannot unwind, contained 72 panics over four restores of forged lanes, and lost no node. But `--skip-damaged` did not skip a lane that proved invalid after some of its keys had been read.
The new lane is now begun again without it: `a_lane_that_proves_invalid_midway_is_skipped_whole_and_alone`.
