# 065 A backup with no fork: checkpoints, and a log for each node

Subject: backups. State: current.

Back up with checkpoints and a log for each node, and no fork.

**Problem.** A power cut, three hosts of one pod or a mistaken `FLUSHALL` lost everything. Redis forks for a snapshot and has writes wait for its log, and neither suits a node that must answer in
microseconds and may use most of its machine's memory.

The options below were reasoned, not raced against each other. [068](068-what-a-backup-costs.md) has what the choice costs.

| question | options | chosen, and why |
|---|---|---|
| What is logged | Commands; changed keys; deltas | Deltas. They exist already, cover expiry, scripts and every type alike, and carry the change to each page's checksum. So a restore can check its result against what the owner had. The price is that compaction and repacking are logged too. |
| One log for each lane, or for each node | | For each node. A node has about 80 lanes, so a log for each would be 80 requests a second where this is one. The price is paid at a restore, which reads a header and a range of every segment for each lane. |
| A consistent checkpoint | Stop writes; copy a page before it is first written; give each span its own position | A position for each span. It adds nothing to a write and needs no memory. An XOR cannot be applied twice, so the replay skips what a span already has. Spans are copied in order, which makes that one comparison. |
| Unsaved writes in a span | Wait for a quiet moment; store the undo log too; undo them in the copy | Undo them. A busy lane is never quiet, and a stored write that is later cut would be a value that no client could ever have seen. |
| Segments in flight | Several; one | One. With several, a gap after a power cut could be a lost object or an unfinished one. With one, every gap is damage, and a slow store simply gets larger segments. |
| A store that falls behind | Slow the writes; spill to disk; drop the log | Drop the longest logs, and copy those lanes again later. Clients must not pay for the store. |

**A new owner starts a new chain.** We first meant to carry a chain on through a failover, from the cut. That cannot work: the deltas between the old owner's last segment and the cut died with it, since parities keep only
unsaved ones. A planned move could carry on, but the checkpoint that this would save costs no more than the move itself. With one rule for both, no position is ever compared across owners, and the ambiguity of a cut never reaches the backup.
The cost is that a lane's backup stands still during its rebuild.

**A replaced owner needs no fence in the store.** Conditional writes would have tied the backup to the stores that have them. It is enough that an old owner writes under its own names, and only what was saved. Two things remained that it could get wrong.
It could claim that its stale lane was current, so each claim is made under the lane's lease. And its late checkpoint could be taken for the newest, so checkpoints are ranked by map version. With either rule planted as a bug,
the simulator failed within 140 and 220 seeds.

Ranking by the owner's *present* map was a wrong guess, which the seeds had missed and a review found. A controller whose store has been restored jumps to a far higher version, and can give that to an owner
which another has replaced. Its stale checkpoints then outranked its successor's, so a restore would have lacked all later writes while `status` showed no lag. The rank is now the owner's incarnation, which fences it everywhere else too.

**A missing last segment** looks just like an earlier power cut. So a segment with deltas is always followed by another, and `stripewell backup` waits for that one too. A missing manifest could likewise send a slot back to an earlier owner's chain with no error,
so each segment names its chains' latest manifests. `no_flaw_in_any_one_object_goes_unnoticed_and_changes_a_key` tries six flaws on every object of a backup.

**A store that is emptied** takes new segments happily, and the lag would have stayed at a second while nothing could be restored. So a node looks for one of its checkpoints every 5 s, and for its oldest before it ends a round.

**What went wrong.** We believed that `object_store` would fail once a directory was gone. It makes the directory again, which on a lost mount would fill the root disk with a useless backup. A test found that, and each write now checks first.
