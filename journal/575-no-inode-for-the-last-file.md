# 575 No inode for the last file

Subject: files. Kind: bug. State: current.

A new node waits for that one too.

**How it showed.** A new node was started on a tmpfs with one inode, then with two, and so on. With up to six it waited, as [513](513-no-start-on-a-full-tmpfs.md) meant it to. With seven it exited with `No space left on device`.

**Cause.** The file `crashes` is made after the directory has been opened, and that step did not wait.

**Fix.** It waits like the others.

**Test.** `a_new_node_waits_whichever_of_its_files_finds_no_inode` tries each number of inodes until the node has enough, and so covers any file that is added later.
