# 763 The age of what status knows of the backup

Subject: backups. State: current.

`status` says how long ago the store was checked, beside how far the backup is behind.

**The problem.** For 5 s after a rival had written into the backup, or 20 s after a node's store was swapped, `status` called the backup current. [No exact answer exists](228-a-backup-that-was-outranked.md), so the claim needed its date.

**Which age.** The time of the last listing is not enough. A node whose store was swapped for a copy lists that copy, and finds all its own objects. Only another owner's new mark shows that the two share a store, and only as of the listing before the one that found it.
So a node reports the oldest such time among the owners, or that of its last listing if that is older. The controller keeps it with each lane's lag, so it goes on ageing when the owner falls silent. With listings every 5 s, that is by arithmetic up to 15 s in calm.

To add the age to the lag would have made a healthy backup look 15 s behind, and hidden the figure that the promise is about. There is no warning for a high age, since a backup of thousands of lanes is listed less often by design. A metric has it.

A node also reports at once when a lane has caught up after an outage of the store. It did so only when a lane was first copied, so an old lag could be shown for a second more.

**Test.** `status_says_how_old_its_knowledge_is_until_it_notices_a_rival_or_a_swapped_store`.
