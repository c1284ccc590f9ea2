# 4312 A flip beyond the last checksum

Subject: files. Kind: bug. State: current.

The room at the end of a file of checksums no longer decides whether a restart keeps the lane.

**Found by** core9-6. One bit flipped in the last byte of each such file of a host. A scrub found nothing, and the next restart removed those lanes. With m other hosts lost, keys were gone.

**Cause.** A restart required zeros beyond the last page, and nothing ever looked there while the node ran. So the fault lay hidden for any length of time.

**Fix.** A restart ignores that room. An unfinished lane's end is found from its last checksum, so the count of the digest, every few seconds, also zeroes the room.

**Tests.** `a_flip_beyond_the_last_checksum_costs_no_whole_lane`, `a_flip_beyond_the_last_checksum_of_a_layer_is_soon_mended`.
