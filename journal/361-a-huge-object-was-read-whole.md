# 361 A huge object was read whole

**How it showed.** A forged manifest, part or segment header of 40 MiB was read into memory by a reader that had room for 1 MiB. Nothing bounded it, and a sparse file costs its forger nothing.

**Cause.** [231](231-a-forged-object-killed-every-restorer.md) bounded what is made of an object, but not the object.

**Fix.** Every read names the most that it takes: 4 KiB for a manifest, and 32 MiB for a part or a header. A store fetches nothing of a longer one, which then counts as truncated.

**Cost.** None. No true object is half as large.

**Still open.** A lane's log within a segment, of up to 4 GiB, and the keys of an import's run are still read whole: `known_bug_a_huge_forged_log_is_read_whole`.
How large a true one can be depends on the node that wrote it, so a bound would refuse some true backups. They would have to be replayed in pieces.

**Tests.** `a_huge_manifest_part_or_header_is_damage_and_is_not_read`, `a_file_that_is_larger_than_its_reader_allows_is_not_read`.
