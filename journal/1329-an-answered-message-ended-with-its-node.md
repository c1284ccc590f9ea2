# 1329 An answered message ended with its node

Subject: clients. State: current.

A node that owes another node messages says so to three witnesses, which tell of the gap if it ends.

**Found** by a reader of the documents' caveats (a model): promise 9 had gained an exception for restarts with no fix, and the recorded check's X35 had excused 205 messages.

**Cause.** A publisher is answered while a subscriber's node is out of reach, since the message waits in the link. If the sender then ends, neither side knows that anything is missing.

**Options.** To hold the publisher's reply until every subscriber's node has the message would stop all publishers for one paused node. To close all subscribers whenever a node ends would close them at each crash, when nearly none has missed anything.

**Fix.** `broker/witnesses.rs`. When a feed stalls, the sender names its peer to three nodes that it can reach, on other hosts if there are any, and tells them again once the feed is empty. A witness that sees the sender dead or gone sends `Gap` to that peer, which closes its subscribers.

**Test.** `a_subscriber_is_closed_if_a_node_ends_with_a_message_that_it_could_not_pass_on`.

**Cost.** The message `Backlog`, in protocol version 3. Nothing is sent while no feed is stalled.
