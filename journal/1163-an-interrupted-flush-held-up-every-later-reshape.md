# 1163 An interrupted flush held up every later reshape

Subject: operating. Kind: bug. State: current.

A finished flush or restore whose command has gone now stays in the map beside a reshape, and holds nothing up.

**Found by.** A tester of backups (a model), as backups-3.

**How it showed.** After Ctrl-C on `flush`, the nodes finished the work. A later `set stripes` was "held up, because a restore or a flush has not ended", while `flush --cancel` said that none was under way. Only another flush would have cleared it.

**Cause.** A finished job stays in the map until its command has seen the end, so that a second run of `restore` does not restore again over newer writes. A reshape waited for any job.

**The first fix lost data.** The controller dropped a finished job that had held a reshape up for 5 s, since the job names lanes, and a reshape gives those other slots.
A tester of that fix (a model) then ran the interrupted `restore --replace` again after the reshape, as mended-move-4. It restored everything anew, over 300 newer writes. The job was the only thing that made a second run harmless, as the cause above says.

**Fix.** A job that has left no lane undone needs no lanes. It forgets which it has restored, and stays. The timer is gone.
A job with cancelled or given-up lanes still holds a reshape up, since the operator has yet to hear of those. The status says so, and `--cancel` ends it without touching a key.

**Test.** `a_finished_flush_whose_command_has_gone_holds_no_reshape_up`.
