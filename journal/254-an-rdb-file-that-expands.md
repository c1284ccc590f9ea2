# 254 An RDB file that expands

Subject: security. Kind: bug. State: current.

Limits apply to each piece as it is read.

**How it showed.** `restore --dry-run` took 1 GiB for a file of 11 MiB, and over 3 GiB for one of 2 MB.

**Cause.** A value's pieces were all joined before any limit was applied to it, and compression lets a byte stand for 88.

**Fix.** The limits are applied to each piece as it is read, and the rest of a value that has passed one is skipped.
A string is expanded only as far as shows it to be too long, and the check of a file keeps only the sizes of values.

**Afterwards.** A packed collection is one string, which was expanded whole, to as much as 512 MiB. It is now read and expanded 4 KiB at a time, as its members are taken: `a_packed_collection_is_expanded_only_as_far_as_it_is_read`.

**What is left.** Staging holds one collection that a lane can take, of up to 1 GiB.

**Tests.** `no_more_of_a_value_is_kept_once_it_has_passed_a_limit`, `a_string_in_a_file_is_kept_only_as_far_as_shows_it_to_be_too_long`.
