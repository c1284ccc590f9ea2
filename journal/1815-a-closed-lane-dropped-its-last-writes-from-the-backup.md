# 1815 A closed lane dropped its last writes from the backup

Subject: backups. Kind: bug. State: current.

A restore ended every lane's backup as it began, so lanes that it never wrote lost writes to a later `restore --lost`.

**Found by** a tester of the mended restores (a model), as third-operator-2 and -3. [1804](1804-a-loss-beside-an-unfinished-restore-was-tied-to-its-moment.md) had assumed that the backup has all that a closed lane holds.

**How it showed.** Hundreds of keys in intact lanes went back to older values. And a power cut 2.5 s after a cancel lost three quarters of the later writes, since every lane needed a new checkpoint.

**Fix.** A lane's backup now ends at the first step that writes over it. The lane is not built until its log has been taken, for 3 s at most, since a store that fails must not stop a restore. `--cancel` waits for the backup, as a restore does.

**Test.** `the_backup_gets_the_last_writes_of_a_lane_that_a_restore_has_closed`.

**A second round.** A tester of these fixes (a model) showed, as third-core-2, that a closed lane whose host restarts still loses its last second, since a new owner starts no backup of it. The first finder had suggested the exact rule, and we had left it out: a lane that has survived is never overwritten from the cluster's latest backup. It is opened as it is, unless it is half written or was given up. `lost_slots_keep_their_later_writes_beside_an_unfinished_restore_to_a_moment` checks that.
The fix had also made a closed lane's segments count one key, as third-core-4 showed. They now repeat the last count.
