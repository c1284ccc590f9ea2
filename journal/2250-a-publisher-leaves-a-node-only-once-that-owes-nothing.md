# 2250 A publisher leaves a node only once that owes nothing

Subject: clients. State: current.

A gateway asks a node which nodes it owes answered messages, and has those close their subscribers before the same connection publishes elsewhere.

**Problem.** A node answers a `PUBLISH` while a subscriber's node is out of reach, since the message waits in a link. If the node then ends, witnesses close the subscriber, but only once the map calls the node dead. A gateway moved the publisher as soon as the port was closed ([1308](1308-one-connections-messages-overtook-each-other.md)). In a test by someone who did not write it, the subscriber missed five answered messages, and got later ones of the same connection.

The kind is wider than that case. The same gap opened if a new process had taken the address before the gateway looked, and in a planned stop, where `LEAVING` said nothing of a backlog.

**Options.**

|option|verdict|
|---|---|
|Close every publisher whose node ends without `LEAVING`.|An idle publisher never hears `LEAVING`, so each planned restart would close it. It misses the other two cases.|
|Have a node say goodbye on each link.|It still closes every connection that has ever published, at each crash. A pool's connections all have.|
|Answer a gateway's message only once it is delivered.|Exact, and needs nothing of the gateway. But every publisher would stall, and then get `UNCERTAIN`, whenever a subscriber's node dies.|
|Ask the node afterwards.|Chosen.|

**Choice.** The reply to a link's declaration names the node's process. After a message is answered, its thread asks `STRIPEWELL GATEWAY OWED` in the background, at most every 5 ms for each node. If the process ends before it has answered that it owes nobody, the client's next message gets `CLUSTERDOWN`, and the client is closed.

**A wrong guess.** The first version asked only yes or no, and covered only `PUBLISH`. Scripts and transactions publish at the owners of their keys, and seemed covered by the rule that a late message closes its subscribers. A recorded check then showed a subscriber that missed 36 messages of scripts, and got later ones for 3.4 s.

Waiting for a no could not be the cure. A home counts a member that does not answer as wanting every channel, so every node owes messages for as long as a failed member is in the map. A client whose scripts publish at several nodes would have been refused all that time. That also made a test of a planned stop fail in 5 of 24 runs: it had killed another node first.

So the answer now lists the nodes. The next message at another node is preceded by `GAP` and that list, and the listed nodes hear of the gap on the same link, before the message. To tell a dead node costs nothing. The gateway keeps each earlier node's list until that is empty, since the second node may not reach the subscriber's either.

**Cost.** A message that stays at one node waits for nothing. One that changes nodes waits for the question, unless that has been answered meanwhile. So one client's publishing scripts over many slots, sent one after another, take 2.2 to 2.5 times as long. A gap closes all subscribers of the owed node, whatever their channels. A crash closes the clients that published at that node in its last 5 ms or so. While a failed member is in the map, any node's end closes its publishers, even a planned one. Not counting members that are called dead would spare those, but a firewall can make a living node look dead.

**Which scripts count.** At first only those in which the gateway saw the command's name, which left out a digest that it had not seen loaded. To count every such digest would add a question to the calls of clients that never publish. Only the node knows. So every other script is stamped `QUIET`, and its node rolls it back with `UNDECLARED` when it reaches `PUBLISH`. The gateway then sends it again as a publisher. That costs such a script two runs, and no other anything. A watched transaction cannot be sent again, so the gateway remembers its scripts for the client's next try.

**Tests.** `a_gateway_publishes_nothing_past_messages_that_have_ended_with_their_node`, `a_gateway_takes_no_new_process_for_the_one_that_owes_a_client_s_messages` and `no_transaction_s_message_arrives_behind_a_later_one_from_another_node`.
