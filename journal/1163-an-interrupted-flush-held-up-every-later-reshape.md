# 1163 An interrupted flush held up every later reshape

Subject: operating. State: current.

A finished flush or restore whose command has gone now leaves the map when a reshape has waited 5 s for it.

**Found by.** A tester of backups (a model), as backups-3.

**How it showed.** After Ctrl-C on `flush`, the nodes finished the work. A later `set stripes` was "held up, because a restore or a flush has not ended", while `flush --cancel` said that none was under way. Only another flush would have cleared it.

**Cause.** A finished job stays in the map until its command has seen the end, so that a second run of `restore` does not restore again over newer writes. A reshape waited for any job.

**Fix.** The controller drops a finished job that holds a reshape up. It first waits 5 s, in which a command that still runs sees the end many times over. `flush --cancel` also ends a finished flush.

Letting the job stay beside the reshape does not work: it names lanes, and the reshape gives those other slots.

**Test.** `a_finished_flush_whose_command_has_gone_holds_no_reshape_up`.
