# 4102 A receipt gave a link several replies

Subject: clients. Kind: bug. State: current.

A limited user could forge the replies of a gateway's other clients, and its map.

**Found** by rights8-1. A transaction with `UNSUBSCRIBE a b c d` left a receipt of several replies. Its repeat through a gateway shifted a shared link, so that a script's result passed for `CLUSTER SLOTS`, and the gateway sent the password of `default` to the user's server.

**Cause.** A receipt was written out as raw bytes. And the gateway asked for the map on a link that clients share.

**Fix.** A repeat whose receipt is not exactly one reply gets `DONE`. That is checked as it is given, so it covers the receipts of 0.4.0. The gateway asks for the map, the time and what a node owes on links that carry no client's request.

**Cost.** A gateway's thread has up to one more connection to each node, for each login. A repeat frames its reply once.

**Test.** `a_repeat_is_exactly_one_reply`, `a_gateway_reads_its_map_on_no_client_s_link`.
