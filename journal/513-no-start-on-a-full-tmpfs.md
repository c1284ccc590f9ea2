# 513 No start on a full tmpfs

Subject: files. Kind: bug. State: current.

A node with no directory yet waits for room.

**How it showed.** In [three episodes](308-verdicts-of-the-recorded-check.md#the-last-runs) a wiped host was started while another program filled its tmpfs. Its nodes exited with `No space left on device` until there was room, and twice their `server` ended too. They had no lanes, so no key was lost.

**Cause.** A new state directory needs a few small files, and a node refuses to run without the directory that it was told to use.

**Fix.** The node says once that its tmpfs is full, and tries again every second. A signal ends it meanwhile. To run without the directory would have a restart count as a failure.
It has no listener until then, so `/healthz` does not answer. The recorded check no longer excuses such an exit.

**Tests.** `a_node_with_no_directory_yet_waits_for_room_in_a_full_tmpfs_or_for_a_signal`, `a_node_with_no_directory_yet_waits_for_an_inode`.
