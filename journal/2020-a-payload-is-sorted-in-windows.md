# 2020 A payload is sorted in windows

Subject: memory. State: current.

`RESTORE` reads a payload several times if it cannot hold all the members at once, so a small node takes back what it has dumped.

**Who found it.** A reader who listed every promise (a model). [1764](1764-a-small-node-cannot-restore-16-mib.md) left it open.

**How it showed.** A node of 128 MiB dumped a set of 250,000 short members, and refused that payload of 2 MB.

**Cause.** A draft is built in the order of its trees, and a payload may come in any order. Sorting took 32 B for each member besides its bytes, which passed the twentieth of `--memory` that a request may hold.

## The fix

A pass over the payload keeps only the members of one window of the order. Whenever those take half of what the request may hold, the window's end is lowered to the median of its runs' medians. The next pass starts at that end.
If one window was not enough, the order by score or expiry is read from the payload in the same way.

|option|verdict|
|---|---|
|Equal ranges of the names' hashes|Not built. Scores are not spread evenly, and may all be equal. So an edge must be a member: its order and its name.|
|Trust the order of our own payloads|Not built. It does nothing for the second tree, or for a payload of Redis.|
|Insert the members one by one|Not built. That rewrites a leaf for each member, and each rewrite is a delta.|

A payload that repeats one member throughout could leave a window empty for ever. That is refused as any repeat is.

**Measured.** On a development build, each value was grown until `DUMP` refused it, and the last payload was restored. Dumped again, each gave the same bytes.

|node|value|payload, MB|time, s|
|---|---|---|---|
|128 MiB|a set of 820,000 members|6.6|2.0|
|128 MiB|a hash of 600,000 fields|6.6|2.3|
|64 MiB|a set of 400,000 members|3.2|1.1|

**Cost.** A payload that took between half and all of the allowance to sort is now read two or more times. Smaller ones are read once, as before.

**What is left.** The payload itself must fit in a node's buffers, so a node of under 320 MiB still does not take 16 MiB from a larger server.

**Tests.** `a_small_node_restores_a_set_that_it_cannot_sort_at_once`, which was the known bug's, `a_payload_that_cannot_be_sorted_at_once_is_restored_as_on_a_large_node` and `a_repeated_member_is_found_in_a_payload_that_cannot_be_sorted_at_once`.
