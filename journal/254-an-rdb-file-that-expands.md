# 254 An RDB file that expands

**How it showed.** `restore --dry-run` took 1 GiB for a file of 11 MiB, and over 3 GiB for one of 2 MB.

**Cause.** A value's pieces were all joined before any limit was applied to it, and compression lets a byte stand for 88.

**Fix.** The limits are applied to each piece as it is read, and the rest of a value that has passed one is skipped.

**What is left.** The bound is a constant, but not a small one: a collection of up to 1 GiB is legitimate, and so is a string of 512 MiB in a file.

**Test.** `no_more_of_a_value_is_kept_once_it_has_passed_a_limit`.
