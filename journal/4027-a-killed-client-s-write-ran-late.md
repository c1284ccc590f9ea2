# 4027 A killed client's write ran late

Subject: clients. Kind: bug. State: current.

A gateway stops the writes of a client that it closes.

**Found by** clients9-1.

**How it showed.** `CLIENT KILL` closed a gateway's client behind a long request. Its waiting write ran when that ended, and undid a later one.

**Cause.** Such a client got no claims, but did not count as having given up, so its link was not reset.

**Fix.** It counts so. **Cost.** Its write may reset a shared link, as any other's that is given up.

**Test.** `a_gateway_stops_the_waiting_write_of_a_client_that_it_has_closed`.
