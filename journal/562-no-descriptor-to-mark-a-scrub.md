# 562 No descriptor to mark a scrub with

Subject: protocol. Kind: bug. State: current.

The mark is a rename.

**How it showed.** By reading [530](530-a-restart-just-after-a-parity-was-mended.md), and then in a test: a process with no descriptor left could not make the file `scrub`, and said nothing.
Its parity mended the checksums all the same. A restart would then leave old pages to the slow scrub, and two more failures could cost keys.

**Cause.** To make a file takes a descriptor and an inode, and the mark was made just when it was needed.

**Fix.** The file is made when the directory is opened, under the name `no-scrub`, and is renamed back and forth. A rename takes neither. If somebody has removed it, it is made as before.

Not to mend until the mark is made was rejected: each check would find the same damage again, and begin the scrub anew.

**Cost.** One more empty file in each state directory.

**Tests.** `a_process_with_no_descriptor_left_tells_the_next_that_a_scrub_is_due`, `a_process_with_no_inode_left_tells_the_next_that_a_scrub_is_due`.
