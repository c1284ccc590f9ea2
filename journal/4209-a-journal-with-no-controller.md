# 4209 With no controller, a journal kept its slot unreadable

Subject: clients. Kind: bug. State: current.

**Found by** scripts8-8. A parity died under a journal while no controller ran. A `GET` in the slot got no answer in 30 s.

**Cause.** The job took a lack of followers for a brief wait unless a map had halted the lane, and no map came. So it built no view, and requests waited with no deadline.

**Fix.** A lane that can save nothing takes no step, and gets its view at once. Whatever else a journal waits for, it counts as stalled after 0.5 s with no progress, and its slot's requests then have their usual deadline. `status` warns of a journal that has stalled for 3 s, from cluster version 5 on.

**Cost.** Behind a very slow follower, a request for the slot may get `TRYAGAIN` where it would have waited.

**Test.** `with_no_controller_a_slot_is_read_though_a_parity_has_died_under_its_journal`.
