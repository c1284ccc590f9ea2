# 361 A huge object was read whole

Subject: security. Kind: bug. State: current.

Manifests, parts and headers have a bound, and logs are read in pieces.

**How it showed.** A forged manifest, part or segment header of 40 MiB was read into memory by a reader that had room for 1 MiB. Nothing bounded it, and a sparse file costs its forger nothing.

**Cause.** [231](231-a-forged-object-killed-every-restorer.md) bounded what is made of an object, but not the object.

**Fix.** Every read names the most that it takes: 4 KiB for a manifest, and 32 MiB for a part. A store fetches nothing of a longer one, which then counts as truncated.

**Cost.** None. No true object is half as large.

**Afterwards.** A lane's log within a segment, of up to 4 GiB, and the keys of an import's run were still read whole. How large a true one can be depends on the node that wrote it, so a bound would refuse some true backups.
They are now read 8 MiB at a time, and checked at their end. A log is replayed a delta at a time, and a delta has a bound. Logs that are fetched together take 32 MiB at most, so a heavy log takes more round trips to restore.
And 64 headers are read at once, which came to 2 GiB, so a header now has 4 MiB and an entry for each slot at most.

A reader still holds the one lane that it puts together. A forger can make that as large as a true one may be, by writing as many bytes.

**Tests.** `a_huge_manifest_part_or_header_is_damage_and_is_not_read`, `a_file_that_is_larger_than_its_reader_allows_is_not_read`, `a_huge_forged_log_is_not_read_whole`, `a_large_run_of_an_import_is_not_read_whole`,
`a_log_that_is_read_in_pieces_is_replayed_as_far_as_was_asked_and_checked_to_its_end`.
