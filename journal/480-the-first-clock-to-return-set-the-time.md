# 480 The first clock to return set the time

Subject: backups. Kind: bug. State: current.

A median takes most of the hosts that have lanes, up or not.

**How it showed.** Every node was restarted, and the first to return had a clock that was an hour out. All six then dated the backup by it, and every `--until` was refused ([421](421-a-restore-went-by-dates-that-were-in-doubt.md)).

**Cause.** The median was of the hosts that were up, which at first was that one. Each later node started from the dates of the earlier ones ([343](343-a-node-with-no-good-time-to-go-on-from.md)).
A node that had been given the right time lost it likewise, if it was alone for a minute.

**Fix.** A controller reports no median of clocks unless it is of over half as many hosts as the map gives lanes, up or not. A new node still starts from the others' dates, if there are any.
And the 3 s for which a node waits for a median now begin when it first serves a lane, since it has nothing to date before.

**Cost.** With no controller, a restarted node's backup begins 3 s after it serves, and not 3 s after it starts.

**What is left.** The median does not wait for every host, so wrong clocks that are most of those that have returned still set the time. A node that serves for 3 s with no median dates by its own clock.
Either is recorded as a doubt, so `--until` is refused and not wrong.

**Test.** `a_wrong_clock_that_is_first_to_return_from_a_restart_of_every_node_dates_nothing`.
