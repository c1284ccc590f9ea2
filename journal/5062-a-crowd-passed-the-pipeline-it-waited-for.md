# 5062 A crowd passed the pipeline that it waited for

Subject: clients. Kind: bug. State: current.

Only a client that can read no reply passes a crowd of agents, and never the first of them.

**Found by** hangups10-3, in 2ce2ab4d.

**How it showed.** A client timed out on a slow pipeline, and 20 others wrote its last key and closed. A half-closed client's write of that key was then confirmed, and undone 2 s later.

**Cause.** In [a crowd](5050-claims-keep-an-order-and-drop-nothing.md), agents passed all agents.

**A first fix** only spared the agent that was first in line. That passed the case, but not one with two slow pipelines.

**Fix.** A write that passes another must never be confirmed. A closed socket answers a reply with a reset, and a half-closed one does not. So a gateway asks the kernel about a client that has claims and has had a reply, and tells the nodes `UNHEARD`. Only such a client passes.
A lone write has had no reply, and so cannot pass. I expected a crowd of those to move in batches of 10 ms, but in the simulator a write took longer than that, and the line grew. So beyond 8 leavers, a client that has closed at once on a write of one key makes no claim while that waits for another. It is in its node's line, and runs in its turn.

A crowd of lone scripts then ran 11 a second. A claim that ended called only the first in its line, which was the next agent, and that agent's write waited for its timer. To call the first waiter instead gave 13 a second, since writes and agents arrive in different orders. The agent's own write is now called.

**Cost.** A system call every 10 ms for such a client. A crowd of half-closed pipelines on one key takes turns, and so does one behind a balancer that passes no reset on.

**Tests.** `a_crowd_does_not_pass_the_left_pipeline_that_it_has_queued_behind` and `a_crowd_that_may_read_its_replies_passes_no_left_pipeline`.
