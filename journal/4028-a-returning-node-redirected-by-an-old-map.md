# 4028 A returning node redirected by an old map

Subject: clients. Kind: bug. State: current.

A node that may be taking a lane back asks the heir for any later map, before it sends a request there.

**Found by** k38.

**How it showed.** A returning node got its maps 0.1 s late. One connection's increments gave 20 to 25, and then 1 to 19.

**Cause.** The heir sent the client to the node, which held the first request for 10 ms and sent it back. The map then came, and the later requests stayed.

**Fix.** The request waits until the heir has acknowledged the question, and so has sent its map. To keep redirecting that connection would not do: a request that has come back from the heir looks like the pipeline's next one, and would circle.

**A wrong guess.** I first let the request go if the node may not ask, as it may not between a pause and its controller's answer. The case failed as before, since that is just when it happens. The request now waits for that too.

**Cost.** A stale client's redirection at a returning node takes a round trip, or up to a second just after a pause.

**Test.** `a_returning_node_sends_no_request_back_to_the_heir_by_an_old_map`.
