# 1816 A refused restore needed a quorum to make way

Subject: backups. Kind: bug. State: current.

After a power cut, `restore --lost` failed for lack of votes if a refused restore was still in the map.

**Found by** a tester of the mended restores (a model), as third-operator-1. It was a regression, by [1807](1807-two-more-ways-to-forget-a-finished-restore.md), which ends such a job first.

**Fix.** `--lost` leaves that step out. Its own request replaces the job.

**Test.** `a_refused_restore_needs_no_quorum_to_make_way_for_one_of_lost_slots`.
