# 2102 Status counts from the last check

Subject: backups. State: current.

`status` now says up to when the backup has been confirmed by a check of its store, and raises its alarms on the uploads alone.

**Problem.** It said "0.4 s behind" for minutes after a rival had written to a bucket. No check can close that gap, but the claim can be made true. [1810](1810-each-segment-looks-for-the-one-before-it.md) turned that down, since a sound bucket would always seem a minute behind, which hides a real lag. One figure was doing two jobs.

|option|verdict|
|---|---|
|Count `lag_ms` itself from the last check.|Every user's alert on `stripewell_backup_lag_seconds > 60` would fire for a sound bucket.|
|Add the age of the check to the present lag.|The first plan, and wrong. Uploads that caught up after the check may have gone to a swapped store.|
|Nodes note each lane's progress at each check.|Exact, but a check is dated only later, by the other owners' marks. It needs a history, and nodes of 0.3.0 have none.|
|The controller keeps each lane's worst lag since the last check that it used, and adds that to the next one's age.|Chosen, and the only one built. It takes three fields a lane.|

**Cost.** A check that is dated before the previous one was reported is passed over, so the figure can be one period older than the check. A controller that has just started says "awaiting a check" until the next one, which in a bucket takes minutes. `stripewell backup` makes one at once.

**Tests.** `status_confirms_only_what_the_last_check_has_shown_and_raises_no_alarm_for_that`, `uploads_that_have_caught_up_since_the_last_check_are_not_confirmed_by_it`.
