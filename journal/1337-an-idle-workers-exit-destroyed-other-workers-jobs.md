# 1337 An idle worker's exit destroyed other workers' jobs

Subject: clients. Kind: bug. State: current.

A gateway's polls take links of their own, and a link is reset only for a write that has itself been held up.

**Found** by a tester of the mended gateway (a model), as mended-gateway-6, with no fault. Workers waited in `BRPOP` on several slots and closed. Up to 12 of 29,600 confirmed jobs of other workers were lost.

**Cause.** The fix of journal/1302. The hangup of any client that has blocked is late, and its latest poll was a write in flight on a shared link. That link was reset, with the other clients' requests in it. The entry had assumed that those have waited as long.

**Fix.** A write is stopped only once it has been unanswered for 100 ms, or a pop for a second. By then its link has long been given to nobody else. Polls no longer use shared links, since any client's real timeout would cost a popped job in the same way.

**Test.** `a_worker_that_gives_up_on_several_slots_costs_no_other_client_its_write`.

**Cost.** Each poll that is in flight takes a connection to its node, and each thread keeps up to 32 of those for a node.
