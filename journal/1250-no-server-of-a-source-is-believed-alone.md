# 1250 No server of a source is believed alone

Subject: backups. State: current.

Both switches ran against a master that Sentinel had replaced, so they now ask every server that the map remembers, and refuse unless all agree.

**Found by.** A tester of the live move (a model), as moving-1.

**How it showed.** A master crashed, Sentinel promoted its replica, and the old master was started again. `cut-over` exited with 0, and Stripewell lacked all 500 keys written since the failover. `go-back` in the same state lost 134 to 149 of about 600 writes.

**Cause.** The first server that answered was believed, and that was always the address given to `--from`. The nodes made the same mistake every 5 s, and replaced their good copy with the stale one.

|option||
|---|---|
|Ask Sentinel.|It needs more addresses and credentials, and a failover by hand has none.|
|Take the master with the greater offset.|Offsets of two histories cannot be compared.|
|Refuse if two servers say that they are masters.|Not enough: the real one may be the one that is silent.|
|Record every server and the master's `run_id` in the map, and judge all answers together.|Chosen. `import::Survey` decides, with no I/O.|

The recorded master stays the master while it says so. Another is accepted if its replication id succeeds the recorded one, or if every server answers and agrees. A master that restarts from its RDB file also names its former self as its predecessor, so an heir must be a process that was seen as a replica. A restarted master may have lost writes, so the import then stops and keeps its copy until the operator asks for a new one.

**Tests.** `a_cut_over_is_refused_while_a_replaced_master_says_that_it_is_the_master`, `going_back_is_refused_while_a_replaced_master_says_that_it_is_the_master`, `a_master_that_restarts_with_less_does_not_replace_the_copy_unasked`.

**Cost.** The map has new fields, so a move needs cluster version 3. A server that is gone for good must be named with `--without`. A restart of a master during an import needs the operator.
