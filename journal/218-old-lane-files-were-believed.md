# 218 Old lane files were believed

Subject: files. Kind: bug. State: current.

The directory counts every commit of every lane.

**How it showed.** A node restarted on lane files that had been copied back in place, while its parities were paused. It served the old values for good.

**Cause.** Such files keep their inodes and agree with each other. Only a parity could show that they were old.

**Fix.** Each commit is counted twice, in the log and in the directory's clock file, before anything is acknowledged [count-commits]. A start removes a lane whose log has the lower count, and that is one failure.
A stamp at each tick would have passed a copy that was under a tick old. An old clock file has another name, or comes with an `identity` that has been written to, and is found out as before.
To write old counts under the present clock's name is forgery, which only the other holders can find [refuse-old-pages].

**Cost.** Two stores a commit, and two fields in the log's header.

**Tests.** `old_files_that_are_written_back_in_place_are_refused_however_little_they_lack`. The simulator now does this in any restart, beside any other fault.
