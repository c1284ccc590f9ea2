# 3804 A promoted standby was restored to before it followed

Subject: backups. Kind: bug. State: current.

A restore of a former standby's own backup, to a moment at which it was following, is refused.

**Found** by a tester (a model) that had not written the standby. After a promotion, `restore --until "10m ago" --replace`
emptied the cluster, and `--match` deleted the player's keys, both with success.

**Cause.** A standby's lanes are closed, so its own backup stands still at its last moment before `--follow`, when it was
empty. A restore goes to the latest moment that the backup has up to the one asked for, and only announces it.

**Fix.** The map dates the start and the end of the latest time as a standby, and the command refuses to go into it. To
refuse any moment that is far from the one asked for would need a guess at "far", since an idle node's log is 10 s old.

The same tester found that `--match` failed for good on over 10,000 keys in one slot, which is all that a connection may
watch. Such keys are now set back unwatched, and the command says so. A key of over 100,000 members failed it midway, and is now
refused before anything changes. A reshape of a standby waited for ever, and is now refused.

**Tests.** `a_standby_outlasts_deaths_in_both_regions_and_takes_over_once` and `a_slot_with_more_matches_than_can_be_watched_is_set_back_too`.
