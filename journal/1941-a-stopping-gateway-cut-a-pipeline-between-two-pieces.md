# 1941 A stopping gateway cut a pipeline between two pieces

Subject: clients. Kind: bug. State: current.

After a long piece of a pipeline, a stopping gateway keeps its last replies back until the client has been quiet for 50 ms.

**Found** by a tester of clients and connectors (a model), as connectors-5. redis-py sent pipelines of 1,000 increments. In two runs of 20 planned stops, 8 and 21 of them partly ran twice, with no error.

**Cause.** redis-py writes pieces of 6 KB that end with whole requests. Between two, [1316](1316-a-stopping-gateway-left-writes-unanswered.md) took the client for idle.

**Fix.** Merely to wait for quiet would not do, since a busy client begins its next pipeline at once, and would be cut when the second of grace ends. A client that lacks its last replies falls quiet just at its pipeline's end. The tester's script then had no doubled write in 20 stops.

**What is left.** A client that pauses for over 50 ms between two pieces is still cut. A longer wait would make clients with short timeouts repeat their pipelines.

**Test.** `a_gateway_that_stops_waits_for_the_next_piece_of_a_pipeline`.

**Cost.** Such a client's last replies come 50 ms later.

## What a tester found

A tester of this change (a model) found, as tried-gateway-1, that it doubled a lone write of 8 KB at 40 of 40 stops, for a client with a timeout of 0.1 s. The wait was then 0.1 s too. It is now 50 ms, and no reply to a lone request is kept back. Neither tester's script then doubled a write. A pipeline whose timeout has under 50 ms to spare can still be repeated.
The test is `a_gateway_that_stops_keeps_no_reply_to_a_lone_request_back`.
