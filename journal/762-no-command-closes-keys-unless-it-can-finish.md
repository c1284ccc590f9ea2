# 762 No command closes keys unless it can finish

Subject: backups. State: current.

A restore, an import or a flush is refused unless its lanes take writes, and a cancel opens the untouched lanes even if they take none.

**How it showed.** An audit ran `restore --replace` beside a dead host with no spare. It closed every lane, and waited for stripes that could save nothing. The dry run gave no warning, and the cancel waited too.

|of 2,000 keys, closed after the cancel|the audit, at d1a272ec|now|
|---|---|---|
|6+2 on 8 hosts, one dead|741|0|
|4+2 on 6 hosts, one dead|1,016|0|
|6+2 on four racks of four, one rack dead|2,000|0|

**The refusal.** The controller asks `Stripe::takes_writes`, by which nodes decide too. A dry run has the controller make the same check, and so does an import before it stages anything.

**The cancel.** A prototype only dropped the demand that a lane be writable before it is inspected. That had two flaws.

- A lane with a client's write in flight at the death retracts it, and never saves everything. It stayed closed. It is now inspected once it has retracted.
- A parity may get the restore's first step, and go away before it answers. The owner retracts the step and finds the lane whole, so the cancel opens it. If that parity then returns while the owner and the other parity are away, its step is the cut. The open lane has no superblock, and all its keys are refused as damaged.
  The first guess was that an owner could bring such a step back in the same way. It cannot, since its stand-in is the later author, and a test of only that history passed without the cure.

Three cures for the second were weighed.

|cure|verdict|
|---|---|
|The map permits each lane's writing, and a cancel opens all others at once.|Each lane costs a version more, and lanes that are permitted while a death is still unnoticed stay closed, though untouched.|
|The lane serves reads but stays in the job, and is judged once it can be written.|It could be emptied long after the cancel had said that its keys were kept.|
|The owner first saves a notice in the lane that harms no key.|Chosen. It costs one round trip for each lane of more than one step.|

The notice is a zero in the header's lower bound on expiries, which is valid in any lane. So no format changes, and a notice that returns into an open lane does no harm. A lane that is written in one step needs none. If that step returns, the lane is restored whole, as an uncertain write may take effect later.

**The other commands.** A drain copies a lane before it switches, is refused if a lane has nowhere to go, and is cancelled by a change of the map alone. `export` reads only the backup. `set` closes nothing, and the same command undoes it, but for `cluster-version`, which is refused unless every member supports it. `restore --lost` closes only lanes that are out already, or whose deletion the operator has agreed to.

**What is left.** The lanes that were being written at a death, at most four on a node, stay closed until their stripes take writes. A restore can still begin and then find a damaged object, a node that cannot reach the store, or too little memory. A cancel then works, but a lane that ran out of memory is half written, and is emptied.

**Deleted.** `RestoreJob::inherited` recorded the version at which each lane was asked for, which only the merge of forks read. `cancelled` stays: `restore --lost` after an unfinished cancel needs it.

**Tests.** `beside_a_dead_host_no_command_takes_a_key_out_of_service`, `beside_a_dead_host_no_restore_or_flush_begins_and_a_dry_run_says_so`, `a_cancel_opens_every_untouched_lane_though_a_host_has_died_since_the_start`, `a_lane_that_a_cancel_has_opened_stays_whole_when_the_dead_host_returns`.
