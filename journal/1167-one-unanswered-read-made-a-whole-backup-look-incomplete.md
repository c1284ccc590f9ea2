# 1167 One unanswered read made a whole backup look incomplete

Subject: backups. Kind: bug. State: current.

The beacon in a bucket now counts as standing still only by probes that were answered.

**Found by.** A tester of rights and credentials (a model), as access-6.

**How it showed.** One `GET` of the beacon got no answer. For over a minute, `status` called a current backup incomplete, and advised checking a mount.

**Cause.** A probe that is under way blocks the next for 30 s. By the clock alone the beacon then stood still, so that node began to expect the others' marks every few seconds, while they, seeing the beacon move, renewed them rarely.

**Fix.** Two answered probes must have found the beacon unchanged. The beacon's keeper is the exception: if its own probe hangs, it has not moved the beacon, and all the others will see that.

**Test.** `only_probes_that_are_answered_show_that_the_beacon_stands_still`.
