# 235 `status` claimed more than a restore gave

Subject: backups. Kind: bug. State: current.

A node's store must be the one that most owners write to, and an owner that is not heard may still be writing.

**How it showed.** A node restarted without the backup's file system, and wrote into the empty mount point. `backup` succeeded, and a restore gave that node's keys as they had been before.
In another case the controller and the store were out of reach during 12 s of writes, and `status` then said that `restore --lost` would lose at most 1.4 s.

**Cause.** A node believed any store that kept its own objects. The controller took an owner that it no longer heard to have stopped writing, and kept an owner's last report after that owner had found its objects gone.

**Fix.** A node reports no lane until its listing ([228](228-a-backup-that-was-outranked.md)) shows checkpoints by most of the present owners, which two stores cannot both do. After 10 s it names the likely cause.
An owner withdraws its reports when its objects vanish or are outranked. Writes are taken to go on until a stripe is halted and none of its holders is merely silent.

**Cost.** A list of lanes in the nodes' statistics. While lost nodes are only silent, the bound on lost writes grows with the outage; `restore --lost --dry-run` gives the true moment.
A store that is swapped under a running node for a copy of itself is the subject of [420](420-a-store-that-was-swapped-for-a-copy.md).

**Tests.** `a_node_that_writes_to_a_store_of_its_own_is_not_counted_as_backed_up`, `writes_that_the_controller_cannot_have_heard_of_count_among_those_that_a_restore_loses`.

**Afterwards.** A node that was `Dead` counted as stopped, though a firewall can close a port too. Now only another process on its port does, so the bound grows until the lost nodes are started again.
`nodes_whose_ports_are_closed_are_not_taken_to_have_stopped_writing` shows it.
