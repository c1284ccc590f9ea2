# 5062 A crowd passed the pipeline that it waited for

Subject: clients. Kind: bug. State: open.

A crowd of agents no longer passes the first agent of its line. It can still pass a second slow one.

**Found by** hangups10-3, in 2ce2ab4d.

**How it showed.** A client timed out on a slow pipeline, and 20 others wrote its last key and closed. A half-closed client's write of that key was then confirmed, and undone 2 s later.

**Cause.** In [a crowd](5050-claims-keep-an-order-and-drop-nothing.md), agents passed all agents.

**Fix.** The agent that was first in line is what the crowd has queued behind, and is never passed. **Cost.** None.

**What is left.** No server can tell a half-closed client from a closed one before it has replied. To make every agent take its turn brings back [the lost writes](5052-a-crowd-behind-one-claim-lost-writes.md). It has not been tried to spare the agents of clients that have waited, which needs another word on the link.

**Tests.** `a_crowd_does_not_pass_the_left_pipeline_that_it_has_queued_behind` and `known_bug_a_crowd_passes_a_second_left_pipeline`.
