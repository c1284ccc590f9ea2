# 4210 A journal waited for the rebuild

Subject: clients. Kind: bug. State: current.

**Found by** k78. An owner died just after a long script, with no spare host and slow repairs. The slot was refused for over 40 s. [3403](3403-reading-through-a-journal.md#limits) had left the cause open.

**Cause.** A stand-in's lane is halted, and in a halted lane the job took an absent page for a failure. The lane then left the job's list until the next heartbeat, so the view got one round of pages in each. The earlier guess, that too few pages were asked for at once, was only the smaller part.

**Fix.** The view's steps wait for pages as the lane's do, with a delay that grows while they wait in vain. While a lane has a journal, its rebuild is hurried past the rate limit, unless the lane is only a cache. The slot is now read after 0.8 s. The two changes were not measured apart.

**Cost.** One lane is rebuilt with no rate limit for as long as it has a journal.

**Tests.** `a_stand_in_serves_a_slot_with_a_journal_long_before_it_is_rebuilt_and_status_says_so` and `a_long_scripts_slot_does_not_wait_for_the_rebuild_of_its_lane`.
