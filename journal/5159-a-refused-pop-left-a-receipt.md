# 5159 A pop that was refused for its closed connection left a receipt

Subject: clients. Kind: bug. State: current.

**Found by** seed 7700057, in which a living worker got `ERR nothing was popped, since this connection was closed`.

**Cause.** A node gives that error to a pop whose client has closed behind a lock or a pause. The table of refusals lacked it, so it was saved as the ticket's answer. The worker's repeat on a new connection then got it from the receipt. No job was lost.

**Fix.** It is in the table, and leaves no receipt. The seed's run had changed by then, so I went by the test.

**Test.** `a_pop_that_was_refused_for_its_closed_connection_runs_when_it_is_repeated`.
