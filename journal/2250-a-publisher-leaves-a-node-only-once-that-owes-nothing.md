# 2250 A publisher leaves a node only once that owes nothing

Subject: clients. State: current.

A gateway asks a node whether its answered messages have been delivered, and until then lets their publishers reach no other process.

**Problem.** A node answers a `PUBLISH` while a subscriber's node is out of reach, since the message waits in a link. If the node then ends, witnesses close the subscriber, but only once the map calls the node dead. A gateway moved the publisher as soon as the port was closed ([1308](1308-one-connections-messages-overtook-each-other.md)). In a test by someone who did not write it, the subscriber missed five answered messages, and got later ones of the same connection.

The kind is wider than that case. The same gap opened if a new process had taken the address before the gateway looked, and in a planned stop, where `LEAVING` said nothing of a backlog.

**Options.**

|option|verdict|
|---|---|
|Close every publisher whose node ends without `LEAVING`.|An idle publisher never hears `LEAVING`, so each planned restart would close it. It misses the other two cases.|
|Have a node say goodbye on each link.|It still closes every connection that has ever published, at each crash. A pool's connections all have.|
|Answer a gateway's message only once it is delivered.|Exact, and needs nothing of the gateway. But every publisher would stall, and then get `UNCERTAIN`, whenever a subscriber's node dies.|
|Ask the node afterwards.|Chosen.|

**Choice.** The reply to a link's declaration names the node's process. After a message is answered, its thread asks `STRIPEWELL GATEWAY DELIVERED` in the background, at most every 5 ms for each node. Until a yes, the client's messages go only to that process. If that ends first, the client gets `CLUSTERDOWN` and is closed.

**Cost.** No message waits for the question. A crash closes the clients that published at that node in its last 5 ms or so, or while it had a backlog.

**Left.** Scripts and transactions publish at the owners of their keys. A gateway cannot tell whether a script has published, and to treat each as a message would close clients that never publish. Their subscribers are still closed after the gap, and not before it.

**Tests.** `a_gateway_publishes_nothing_past_messages_that_have_ended_with_their_node` and `a_gateway_takes_no_new_process_for_the_one_that_owes_a_client_s_messages`.
