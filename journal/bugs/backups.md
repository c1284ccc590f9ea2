# Backups, and moving in: bugs

<!-- generated -->

- [228 A backup that was outranked, and said that it was current](../228-a-backup-that-was-outranked.md). An owner lists the backup, and ranks above what it finds.
- [229 A restore that was run again](../229-a-restore-that-was-run-again.md). The job in the map says what it covers, what was given up since, and what it skipped.
- [230 A backup that was dated by one clock](../230-a-backup-dated-by-one-clock.md). Nodes date the backup by the median of the hosts' clocks, and leave their own clocks' steps out.
- [232 A cancelled restore erased keys that it had not touched](../232-a-cancelled-restore-erased-untouched-keys.md). A half-written lane says so in its first bytes, and only such a lane is emptied.
- [233 A backup that did not fit into the cluster that made it](../233-a-backup-that-did-not-fit-its-own-cluster.md). A claim that falls short may still be enough, and a restore may go a sixteenth beyond the limits.
- [234 An old job blocked `restore --lost`](../234-an-old-job-blocked-a-restore-of-lost-slots.md). A finished job says nothing of a new loss.
- [235 `status` claimed more than a restore gave](../235-status-claimed-more-than-a-restore-gave.md). A node's store must be the one that most owners write to, and an owner that is not heard may still be writing.
- [236 A backup that never recovered from a hung mount](../236-a-backup-that-never-recovered-from-a-hung-mount.md). A task whose call on a directory hangs is run again beside it.
- [340 The announced moment repeated a restore](../340-the-announced-moment-repeated-a-restore.md). It differed from the job's by some microseconds.
- [341 `restore --lost` overwrote the slots of a cancelled restore](../341-a-restore-of-lost-slots-overwrote-cancelled-ones.md). The job now knows which closed lanes only wait to be opened.
- [342 Unfinished files were never pruned](../342-unfinished-files-were-never-pruned.md). No listing showed them.
- [343 A node with no good time to go on from misdated its backup](../343-a-node-with-no-good-time-to-go-on-from.md). It now takes the other nodes' dates.
- [360 A restore that was run again across a fork](../360-a-restore-across-a-fork.md). The merge spares the lanes that the other side has opened.
- [420 A store that was swapped for a copy](../420-a-store-that-was-swapped-for-a-copy.md). Owners must see each other's new marks, and their own new segments.
- [421 A restore went by dates that were in doubt](../421-a-restore-went-by-dates-that-were-in-doubt.md). Nodes record each step of the clocks, and `--until` is then refused.
- [468 Two clocks that were read in the wrong order](../468-two-clocks-read-in-the-wrong-order.md). A pause between them can only date a backup too early.
- [480 The first clock to return set the time](../480-the-first-clock-to-return-set-the-time.md). A median takes most of the hosts that have lanes, up or not.
- [482 An uncounted lane was called empty](../482-an-uncounted-lane-was-called-empty.md). A restore no longer advises `--until` for it.
- [503 A date beyond every clock](../503-a-date-beyond-every-clock.md). The error in a step's size now points towards the node's own clock.
- [564 A lag that was only shown](../564-a-lag-that-was-only-shown.md). After a move, the former owner's report aged until the new owner's next. A node now reports once it has copied a lane.
- [566 A restore waits for a lost stripe](../566-a-restore-waits-for-a-lost-stripe.md). Every slot stayed closed. The restore is now refused.
- [584 A second merge ended a cancel](../584-a-second-merge-ended-a-cancel.md). The cancelling job begins at the merge.
- [585 A second run forgot the check](../585-a-second-run-forgot-the-check.md). It is cancelled as the first would be.
- [610 A cancelled restore was revived](../610-a-cancelled-restore-was-revived.md). A later run is cancelled too, after a second fork.
- [611 A cancel opened a lost lane empty](../611-a-cancel-opened-a-lost-lane-empty.md). The job that fills it prevails.
- [620 A second run overwrote lanes that were closed again](../620-a-second-run-overwrote-lanes-that-were-closed-again.md). They are spared as open ones are.
- [621 A restore succeeded without its lanes](../621-a-restore-succeeded-without-its-lanes.md). The merge gives the job a new id.
- [622 A second merge opened half-written lanes](../622-a-second-merge-opened-half-written-lanes.md). A job that takes lanes over begins at the merge.
- [625 A checkpoint set the lag back](../625-a-checkpoint-set-the-lag-back.md). Only a chain's first one changes it.
- [635 One rule for merging restores](../635-one-rule-for-merging-restores.md). A lane is loaded only while a request for it stands, and a model checks that.
- [636 A restore went on with a partly cancelled one](../636-a-restore-went-on-with-a-partly-cancelled-one.md). Only `--lost` does so now.
- [650 An heir missed a step of a restore](../650-an-heir-missed-a-step-of-a-restore.md). To close or open a lane begins a new epoch.
- [651 A merge opened a given-up lane empty](../651-a-merge-opened-a-given-up-lane-empty.md). To give it up asks for it anew.
- [652 A cancelled restore looked finished](../652-a-cancelled-restore-looked-finished.md). `status` goes on hiding its source.
- [1154 A cancelled restore said that empty slots had their keys](../1154-a-cancelled-restore-said-that-empty-slots-had-their-keys.md). A lane that was given up for `restore --lost` is now named as empty when the restore is cancelled.
- [1155 Lost lanes were given up for a restore that could not finish](../1155-lost-lanes-were-given-up-for-a-restore-that-could-not-finish.md). `restore --lost` now checks, in the map that it is about to propose, that every emptied lane can be written, and its dry run asks the same.
- [1157 A flag for retention was ignored, and its absence was not](../1157-a-flag-for-retention-was-ignored-and-its-absence-was-not.md). Each of the backup's three settings now changes if it is given, and stays as it is stored otherwise.
- [1158 A missing mount was taken for a damaged backup](../1158-a-missing-mount-was-taken-for-a-damaged-backup.md). With `--skip-damaged`, a node now skips a missing object only in slots where the operator's command missed it too.
- [1159 A restore loaded an older moment than it announced](../1159-a-restore-loaded-an-older-moment-than-it-announced.md). A reader now loads a lane only if its log reaches the moment that the operator was told.
- [1164 backup verify counted retired lanes](../1164-backup-verify-counted-retired-lanes.md). `backup verify` now counts only the keys that a restore to the latest moment would take from each checkpoint.
- [1165 An append-only directory was loaded in part](../1165-an-append-only-directory-was-loaded-in-part.md). `restore --from` now refuses an input of which the RDB files that it would read are only a part.
- [1167 One unanswered read made a whole backup look incomplete](../1167-one-unanswered-read-made-a-whole-backup-look-incomplete.md). The beacon in a bucket now counts as standing still only by probes that were answered.
- [1172 A cancelled restore did not name the slots that it had replaced](../1172-a-cancelled-restore-did-not-name-the-slots-that-it-had-replaced.md). `restore --cancel` now names the slots that had been restored already.
- [1182 Verify called lanes sound that it never read](../1182-verify-called-lanes-sound-that-it-never-read.md). `backup verify` took any checkpoint that had vanished for pruned, and counted it as sound and empty.
- [1183 Skipping damage still emptied sound slots](../1183-skipping-damage-still-emptied-sound-slots.md). With `--skip-damaged`, a page object that one node could not see counted as damage.
- [1184 A given log retention was cut in silence](../1184-a-given-log-retention-was-cut-in-silence.md). `--backup-log-retention` was capped by a stored retention, and `--backup off` forgot both, so history was deleted early.
- [1186 A flush promised an undo that the backup could not give](../1186-a-flush-promised-an-undo-that-the-backup-could-not-give.md). `flush` said that `restore --until` could undo it, though the backup's store had been down while the keys were written.
- [1188 Two more inputs were restored in part](../1188-two-more-inputs-were-restored-in-part.md). `restore --from` loaded a stale `dump.rdb` beside an append-only directory, and an export that lacked a file, and exited with 0.
- [1191 A backup that just passed its trial did not fit](../1191-a-backup-that-just-passed-its-trial-did-not-fit.md). A backup that was up to 4% too large passed [the trial](../1180-a-restore-is-tried-before-it-replaces-any-key.md), and the restore then failed with the old keys replaced.
- [1192 A restore skipped its trial beside an unfinished one](../1192-a-restore-skipped-its-trial-beside-an-unfinished-one.md). After a failed `restore --lost`, `--replace` made no trial, and destroyed the keys that had survived.
- [1193 A refused restore erased the record of a finished one](../1193-a-refused-restore-erased-the-record-of-a-finished-one.md). A restore that its trial refused had taken the place of a finished job, whose command then repeated it over later writes.
- [1202 Sets that were saved out of order](../1202-sets-that-were-saved-out-of-order.md). A collection that release 0.2.0 saved with members twice is found by an audit, refused by name, reported by `backup verify`, and repaired by a restore.
- [1219 A repair keeps what clients read](../1219-a-repair-keeps-what-clients-read.md). Of a member's two entries in a damaged collection, a restore keeps the one that a search finds.
- [1221 A restore names what it repairs](../1221-a-restore-names-what-it-repairs.md). `restore` and `export` print the name of each damaged collection that they repair.
- [1251 A saved fence and the append-only file](../1251-a-saved-fence-and-the-append-only-file.md). A fenced source dropped the transactions of its append-only file at a restart, so the file is now rewritten before the fence is saved.
- [1252 `go-back` checks as much when it is run again](../1252-go-back-checks-as-much-when-it-is-run-again.md). A second `go-back` opened a source that had crashed since the comparison, so the map now records which masters were compared.
- [1253 Stray writes are recorded in the map](../1253-stray-writes-are-recorded-in-the-map.md). Writes that had passed the fence were forgotten in a restart or overwritten between two patrols, so the map now records them, and the sender looks before each batch.
- [1255 An eviction voids the way back](../1255-an-eviction-voids-the-way-back.md). `go-back --compare` succeeded though the source had evicted keys, so an eviction now has every key sent again.
- [1256 An error is no death of a cluster](../1256-an-error-is-no-death-of-a-cluster.md). `go-back --from` opened the source whenever it could not ask a controller, so it now looks for living nodes.
- [1257 A fence names its job](../1257-a-fence-names-its-job.md). Cancelling a rehearsal opened a source that the real move had closed, so only the job that raised a fence now lowers it.
- [1258 An unsaved fence is not saved](../1258-an-unsaved-fence-is-not-saved.md). `--unsaved-fence` saved the fence all the same, so the choice is now in the map, where the nodes read it too.
- [1259 A fence ends waiting clients](../1259-a-fence-ends-waiting-clients.md). Redis 7.0 served clients that were blocked before the fence, so raising a fence now closes their connections.
- [1260 Replicas of replicas are fenced](../1260-replicas-of-replicas-are-fenced.md). A replica of a replica was never fenced, so a survey now follows every server's master and replicas.
- [1261 The pause of a switch has one deadline](../1261-the-pause-of-a-switch-has-one-deadline.md). A frozen replica kept both sides closed for 3.1 s, so every wait between closing one side and deciding the move now ends at one deadline.
- [1262 A fence covers channels and listings](../1262-a-fence-covers-channels-and-listings.md). The fenced source still served subscribers, `KEYS` and `SCAN`, so the fence now takes those away too.
- [1263 A failed save of the opened source is reported](../1263-a-failed-save-of-the-opened-source-is-reported.md). `go-back` hid that the source could not save its users, so it now fails and names the server.
- [1264 A new user is no breach](../1264-a-new-user-is-no-breach.md). Adding a user to the source was reported as stray writes, so writes are now counted from the last patrol.
- [1265 A replayed consumer is seen now](../1265-a-replayed-consumer-is-seen-now.md). A consumer that was made during an import had been idle since 1970, so `XGROUP` is now replayed with the real time.
- [1266 A switch outlasts the source's timeout](../1266-a-switch-outlasts-the-sources-timeout.md). `cut-over` always failed if its comparison outlasted the source's `timeout`, so it now connects again.
- [1267 Keys are copied in place of a command](../1267-keys-are-copied-in-place-of-a-command.md). One command on a large value stopped an import, so a command that a lane refuses now has its keys copied from the master.
- [1268 A range of names among different scores](../1268-a-range-of-names-among-different-scores.md). `ZREMRANGEBYLEX` removed other members than at the source, so a name is now sought over the ranks, and an import copies such a set.
- [1271 A fence that Sentinel has saved](../1271-a-fence-that-sentinel-has-saved.md). `go-back` left an unsaved fence in a file that Sentinel had rewritten, so it now saves wherever somebody else may have.
- [1272 A stranger at a replica's address](../1272-a-stranger-at-a-replicas-address.md). The nodes fenced an unrelated Redis that had got a retired replica's address, so an address alone no longer makes a server ours.
- [1273 Replacing a kept copy takes a flag](../1273-replacing-a-kept-copy-takes-a-flag.md). Any run of `import` replaced a kept copy with a restarted master's keys, so that now takes `--replace-copy`.
- [1274 A count of evictions can be reset](../1274-a-count-of-evictions-can-be-reset.md). `CONFIG RESETSTAT` cancelled the resend after an eviction, so the sender now voids the logs itself.
- [1275 Rules that are added to a fenced user](../1275-rules-that-are-added-to-a-fenced-user.md). A pattern that was added to a fenced user replaced its kept rules, so the two are now joined.
- [1276 Opening a source after the move has ended](../1276-opening-a-source-after-the-move-has-ended.md). After `--finish`, `go-back --from` opens the source while Stripewell serves, and we have kept that.
- [1277 A copy to another database took a detour](../1277-a-copy-to-another-database-took-a-detour.md). An import skipped `COPY … DB 1` in silence, so the worker now stops at it.
- [1451 A restore waited for hosts that were there](../1451-a-restore-waited-for-hosts-that-were-there.md). `restore --lost` was refused for good if a lost lane had a stand-in, even after the missing hosts had come back empty.
- [1804 A loss beside an unfinished restore was tied to its moment](../1804-a-loss-beside-an-unfinished-restore-was-tied-to-its-moment.md). After a power cut beside an unfinished `restore --until`, the only way on discarded the writes that the backup had since.
- [1805 A cancel did not name all that had been replaced](../1805-a-cancel-did-not-name-all-that-had-been-replaced.md). `restore --cancel` said that slots still had their keys which the restore had just overwritten, or that nothing was changed when all were.
- [1806 A restore was reported before the backup had it](../1806-a-restore-was-reported-before-the-backup-had-it.md). A power cut 2.5 s after "Restored" brought the undone mistake back in a quarter of the slots, and lost their later writes.
- [1807 Two more ways to forget a finished restore](../1807-two-more-ways-to-forget-a-finished-restore.md). A finished restore was repeated over later writes, if a refused command had come in between.
- [1808 The command tries a restore that the nodes cannot](../1808-the-command-tries-a-restore-that-the-nodes-cannot.md). `restore --replace` made no trial at cluster version 2, or when it started over, so it could give keys up for a backup that was damaged or too large.
- [1810 Each segment looks for the one before it](../1810-each-segment-looks-for-the-one-before-it.md). `status` called a backup current for up to 35 s after its store was swapped for an older copy, and again once the node had filled that copy.
- [1815 A closed lane dropped its last writes from the backup](../1815-a-closed-lane-dropped-its-last-writes-from-the-backup.md). A restore ended every lane's backup as it began, so lanes that it never wrote lost writes to a later `restore --lost`.
- [1816 A refused restore needed a quorum to make way](../1816-a-refused-restore-needed-a-quorum-to-make-way.md). After a power cut, `restore --lost` failed for lack of votes if a refused restore was still in the map.
- [1817 What a loss leaves of an interrupted restore](../1817-what-a-loss-leaves-of-an-interrupted-restore.md). `restore --lost` now says what it makes of an interrupted restore or flush, but cannot finish one. *Replaced in part by [1990](../1990-a-restore-is-finished-after-a-loss.md).*
- [1818 One owner that missed an object raised a false alarm](../1818-one-owner-that-missed-an-object-raised-a-false-alarm.md). If only one owner missed objects in a bucket, `status` said for a minute that its store was not mounted.
- [1968 A closed source outranked its targets](../1968-a-closed-source-outranked-its-targets.md). A lane that a reshape has closed no longer vouches for its backup, and a new lane outranks its own node's old checkpoints like any others.
- [1990 A restore is finished after a loss](../1990-a-restore-is-finished-after-a-loss.md). `restore --lost` sets an interrupted restore aside, and that restore's next run loads only the slots that lack its keys.
- [1991 A cancel called replaced slots kept](../1991-a-cancel-called-replaced-slots-kept.md). `restore --cancel` names every slot that was replaced, and those of which it cannot know.
- [1992 A cancel stops a command that is preparing](../1992-a-cancel-stops-a-command-that-is-preparing.md). The map records the version of each cancel, and the controller refuses a restore whose command began before it.
- [1993 A flush trusted an old look at the store](../1993-a-flush-trusted-an-old-look-at-the-store.md). `flush` makes a round of the backup before it deletes.
- [1994 A restart lifted the refusal beside a flush](../1994-a-restart-lifted-the-refusal-beside-a-flush.md). `restore --lost` is also refused if a flush has opened the lost lanes without emptying them.
- [1995 Staged keys outlasted their job](../1995-staged-keys-outlasted-their-job.md). `restore` removes the staged keys of any job that has left the map while it ran.
- [4500 A lost object stayed confirmed](../4500-a-lost-object-stayed-confirmed.md). Each survey now looks for every object that the latest moment of its lanes needs.
- [4501 A sparse lane was called damaged](../4501-a-sparse-lane-was-called-damaged.md). A restore bounds the pages that a log writes to, and no longer the lane's length.
- [4502 A stalled restore never ended](../4502-a-stalled-restore-never-ended.md). Only a restore's own reads count as its progress.
- [4503 A slow bucket slowed no write](../4503-a-slow-bucket-slowed-no-write.md). The wait for a segment follows the store's recent times, and the log's room is given out by degrees.
- [4504 Throttling failed a restore of files](../4504-throttling-failed-a-restore-of-files.md). An operator's command waits out throttling for every kind of request.
- [4505 An export was pruned away](../4505-an-export-was-pruned-away.md). A reader whose checkpoint fails lists the store again, and takes a later one if there is one.
- [4506 RDB files with other endings](../4506-rdb-files-with-other-endings.md). A restore from a directory refuses if it would leave out a file that begins as an RDB file does.
- [4509 A restore fell short of its moment in silence](../4509-a-restore-fell-short-in-silence.md). `restore --until` and `export --until` warn first if the backup of some slots ends sooner.
- [4516 One large value held every write](../4516-one-large-value-held-every-write.md). No write waits for the backup's store for over a second at a time, whatever has filled the log.
- [4517 An object that was cut short](../4517-an-object-that-was-cut-short.md). A survey compares sizes too, and reads each manifest.
