# 1180 A restore is tried before it replaces any key

Subject: backups. State: current.

`restore --replace` gave up keys before it knew that the backup was sound and would fit, so the nodes now build every lane once before they overwrite any.

**Found by.** A tester of the operator's tools (a model), as hosts-6 and runbook-8.

**How it showed.** 400 MB were restored into six nodes of 128 MiB. The restore ran out of memory, and its cancel emptied three quarters of the former keys. With one object missing, it replaced 2,815 of 3,000 keys and then failed.

**Cause.** Each lane was overwritten as soon as it had been built. Nobody knew the other lanes' sizes or soundness by then.

**Fix.** A restore of everything begins in the phase `Trying`. Owners build their lanes, and report only the lengths. Every node reports its bounds. The controller adds up each node's lanes, with each parity as long as its stripe's longest lane. It then begins to load, or opens every lane unchanged and records why. The command also lists each checkpoint's parts, so a missing one stops a dry run and `--lost` too.

|option|verdict|
|---|---|
|A claim on room that is held, which [entry 1176](1176-three-suspected-losses-that-are-still-there.md) had chosen.|It saves each lane from being half written, but the lanes that fit would still be replaced.|
|The command measures the backup.|One machine would read 6 TB.|
|The command drives a trial, with the lanes open.|Built first, and dropped. A dry run could use it, and keys stayed in service. But a command that was interrupted in the trial left nothing to finish by itself, which the guide promises, and "10m ago" moved on before the next run.|
|A phase of the job, with the lanes closed.|Chosen. It reuses the handling of failovers, of second runs and of sources that kill their readers.|

**Costs.** The backup is read twice, and keys are refused for both readings. One failed load refuses the restore, where the nodes used to keep trying. `--skip-trial` gives the former way.

**What it does not cover.** There is no trial at cluster version 2, or on top of an unfinished restore of every slot, whose lanes cannot be opened. Room or objects can still go between the trial and the load.

**Tests.** `restores/trials.rs`. The simulator gives a third of its whole restores a trial. The tests of unfinished restores now truncate an object where they hid one, and give `--skip-trial`, since they need a failure after the checks.
