# 230 A backup that was dated by one clock

Subject: backups. Kind: bug. State: current.

Nodes date the backup by the median of the hosts' clocks, and leave their own clocks' steps out.

**How it showed.** After one node's clock had been an hour ahead for 3 s, `--until` left out writes from before its moment. After one had started an hour behind, it kept a later mistake.
One that was two days ahead while it pruned removed every lane's history.

**Cause.** Each node dated its deltas and checkpoints, and one of them pruned, by its own time of day.

**Fix.** Controllers measure each host's clock against their own, within a round trip, and report the median. A node dates its backup by its own clock if that is within a second of the median, and otherwise by the median.
It leaves out every later step of its clock, so it needs no controller to stay right. A median that moves is followed only after a minute, and if it has moved back the lanes are copied again.
Checkpoints are pruned only by a time that the median has confirmed, and that has not jumped within the log's retention.

To end a node's chains at every step of its clock was tried first. It mends only the first case, and copies all the node's lanes each time.

**Cost.** Three small messages a second between each node and each controller, in a cluster with a backup. A new node's backup begins about 0.1 s later, or after 3 s and by its own clock if no controller gives a median.
If most hosts are wrong for over a minute, so are the dates, and a restore to a moment is [refused](421-a-restore-went-by-dates-that-were-in-doubt.md).

**Tests.** `a_clock_that_was_ahead_hides_no_later_write_from_a_restore_to_a_moment`, `an_heir_whose_clock_has_always_been_behind_dates_no_mistake_before_it_was_made`,
`a_clock_that_is_ahead_prunes_nothing_that_is_within_the_retention`, `a_step_of_every_clock_is_followed_only_if_it_lasts`.

**Afterwards.** A clock that was being slewed, by a twelfth, got 6 s off in each minute of dispute. Its lanes were then copied again, and it never pruned. One that has only just left the tolerance is now drawn back at once:
`a_clock_that_is_slewed_stays_with_the_median_and_holds_nothing_up`.

A node that starts while most clocks are wrong, or whose pause is hidden from it, is the subject of [343](343-a-node-with-no-good-time-to-go-on-from.md).
