# 1410 Two seeds that nobody had read

Subject: testing. Kind: bug. State: open.

One failing seed was a pipeline that lost its deadline, and the other is a controller that cannot tell a partition from deaths.

**Found by** the simulator, in the last sweeps before 0.2.0.

## 1000080018538: a request is never answered

A pipeline waited for a stripe that could save nothing. After 1.5 s its requests became overdue, and should all have been refused. But one of them ran out of time and yielded, to be tried again, and a yield cleared the mark. The rest were then held for another 1.5 s, again and again.

A request that yields now stays overdue, as one that is deferred already did. A scan still loses the mark, since it yields after making progress. That costs nothing.

**Test.** `a_pipeline_that_is_overdue_stays_so_when_one_of_its_requests_yields`.

## 80009157: a false status

A partition left a controller with 7 of the 14 members that it did not know to be dead, and the other side wrote no map that could have refuted it. Its `status` said that the other side's keys were refused, while some were served.

The controller sees just the same if those hosts have lost their power, and must then name the lost slots ([712](712-the-simulator-attacks-the-vote.md)). So no rule at the controller mends this. Its summary already says that a partition would look the same. The oracle was not widened. The seed passes now, but only because other changes have altered its history.

We first took it for any controller on the lesser side. A script showed that such a one says that it has no proof.

**Test.** `known_bug_a_controller_that_is_cut_off_calls_served_keys_refused`.
