# 1320 Requests waited behind another client's long command

Subject: clients. Kind: bug. State: current.

A node sends a long request off a shared link.

**Found** by a tester of sliced commands (a model), as slices-7. While one client copied two million members, others' `SET`s took up to 2.7 s.

**Cause.** A node runs a connection's requests in order, and the gateway avoided a link only after 10 ms of silence.

**Fix.** On a shared link, a request that would begin to run in slices, or wait for a key's lock, gets `LONGREQUEST`. Nothing has changed by then. The gateway sends it again on a link of its own. Sweeps of all keys take such a link from the start. The slowest `SET` now takes 0.03 s.

To choose by the command's name would give `HGETALL` and every script a link of their own, and still miss a `SET` that waits for a lock. Only the node knows the sizes.

**Cost.** A long request takes one more round trip, and sometimes a new connection.

**Test.** `a_command_that_runs_in_slices_leaves_a_gateway_s_shared_links`.
