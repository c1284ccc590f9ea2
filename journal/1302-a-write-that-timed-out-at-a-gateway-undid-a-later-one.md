# 1302 A write that timed out at a gateway undid a later one

Subject: clients. Kind: bug. State: current.

A gateway resets the link of a write whose client has waited and closed.

**Found** by a tester of the gateway (a model), as gateway-2. `SET key old` timed out and its client closed. `SET key new` got `OK`, and seconds later the key was `old`. It took lost packets to the owner, or a pause of one of two gateways.

**Cause.** The shared link stayed open, so its kernel went on sending the write, and the node saw no close. A resumed gateway forwarded whatever it found in its sockets.

**Fix.** A client has given up if its hangup came 200 ms or more after its last request, and a byte of urgent data then brings a reset. Its session ends, and each link on which it has an unanswered write is reset. A thread that finds a gap of 500 ms in its own running counts the hangups behind what it reads next as late, and its links write nothing for 150 ms, so that the sessions can act first.

| option | |
|---|---|
| Keep the slot's later writes behind the abandoned one. | It hurts nobody else, but a client that goes on at another gateway is not held. |
| Reset the link at any hangup. | It drops the writes of a client that writes and closes, or that half-closes. |
| Reset it on a late hangup and a probe. | Chosen at first. Journal/1336 has replaced the probe. |

**Cost.** Other clients' writes on that link get `UNCERTAIN`. They have waited about as long, since a link that is silent for 10 ms is given to nobody else. Their reads are sent again.

A write that is delayed on its way *to* the gateway, with its close behind it, looks like one of a client that idled, wrote and closed. It runs, as at a node.

**Test.** `a_write_whose_client_has_given_up_on_a_gateway_is_not_applied_later`. `a_gateway_runs_a_pipeline_whose_client_closes_without_reading` guards the other side.
