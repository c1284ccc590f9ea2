# 626 A lock that outlived its node

Subject: files. Kind: bug. State: current.

It is released before its file is closed.

**How it showed.** `every_short_history_keeps_its_writes_and_ends_protected` failed once on a busy machine: a simulated node that was restarted found its state directory in use. The same histories passed in a replay.

**Cause.** The lock was released by closing its file, and so only with the last reference to that. A program that reads `/proc/PID/fd`, such as `lsof`, has one for a moment.
A loop that locked and closed a file was refused 7,440 times in 1.3 million beside such a reader, and never without one, or if it unlocked first. That a reader was there in the failed run is likely, and not proved.

**Fix.** The directory is unlocked before its file is closed.

**Test.** `the_lock_ends_with_its_holder_though_the_file_is_still_open_elsewhere`.
