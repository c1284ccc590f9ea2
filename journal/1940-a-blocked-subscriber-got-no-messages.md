# 1940 A blocked subscriber got no messages

Subject: clients. Kind: bug. State: current.

A gateway passes messages on while their client waits in a blocking command.

**Found** by a tester of clients and connectors (a model), as connectors-4. node-redis subscribed and then sent `BLPOP`, over RESP3. It got its messages only when the wait ended. Release 0.2.0 has it too.

**Cause.** A session read its subscription's link only between requests. So it did not notice that link's failure either.

**Fix.** It reads the link during a blocking command. If the link fails, the wait ends as after a hangup, so that no element is lost, and the client is closed.

**Test.** `a_blocked_subscriber_of_a_gateway_gets_its_messages_or_is_closed`.

**Cost.** None.
