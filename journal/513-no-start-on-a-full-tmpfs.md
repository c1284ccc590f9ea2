# 513 No start on a full tmpfs

**How it showed.** In [three episodes](308-verdicts-of-the-recorded-check.md#the-last-runs) a wiped host was started while another program filled its tmpfs. Its nodes exited with `No space left on device` until there was room, and twice their `server` ended too. They had no lanes, so no key was lost.

**Cause.** A new state directory needs a few small files, and a node refuses to run without the directory that it was told to use.

**Still open,** and no fix was tried. To run without the directory would have a restart count as a failure. To wait for room is safe, but needs the node to say meanwhile why it is not ready.

**Test.** `known_bug_a_node_with_no_directory_yet_does_not_start_on_a_full_tmpfs`.
