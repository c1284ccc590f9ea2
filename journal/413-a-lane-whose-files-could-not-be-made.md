# 413 A lane whose files could not be made

Subject: files. Kind: bug. State: current.

It counts as a failure.

**How it showed.** By reasoning, and then in a script. With no inode or file descriptor to be had, a new lane is made in private memory, and stays there when the shortage is over.
`status` warned of it and `safe-to-stop` refused, so no planned restart lost it. But `status` also said `protected`, and a crash of that process would have been a failure.

**Fix.** Such a lane counts like one [whose files are lost](470-protected-with-a-lost-state-directory.md): the cluster is `degraded` until its node has been drained or restarted.

A lane that waited for its files would serve no key meanwhile. To move it into files later would spare the operator the drain, and is not done. Since [1602](1602-a-lane-waits-for-its-files.md) a lane does wait in a shortage, and this entry holds only for other errors.

**Cost.** None.

**Test.** `a_lane_whose_files_could_not_be_made_counts_as_a_failure`.
