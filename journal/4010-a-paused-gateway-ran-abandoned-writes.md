# 4010 A paused gateway ran the writes that had been given up

Subject: clients. Kind: bug. State: current.

Before a gateway runs a connection's first input, or its first after a pause, it asks the kernel whether the client has gone.

**Found by** record8-3.

**How it showed.** After a pause of 1.5 to 3 s, over 2,300 of 3,900 confirmed writes were undone by older ones. After a pause of 0.3 s, all 20 were.

**Cause.** Input was doubted only if it was read within 150 ms of waking from a pause of over 0.5 s. Connections in the listen queue outlast that, and a client may time out sooner. A reset is read only behind the input, which had been sent on by then.

**Fix.** The kernel knows whether the client has hung up, and when its last byte came. The writes are stopped if the client had waited 0.2 s, as at a node, or if they are older than the end of a long pause. The thread's own clock now only says when to ask.

**Cost.** One system call for each connection, and one more after each pause of 0.2 s. The short way compares one more word.

**Test.** `a_gateway_that_wakes_from_a_pause_runs_no_write_that_was_given_up`.
