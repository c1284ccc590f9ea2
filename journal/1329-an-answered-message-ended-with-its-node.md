# 1329 An answered message ended with its node

Subject: clients. Kind: bug. State: current.

A node that owes another node messages says so to three witnesses, which tell of the gap if it ends.

**Found** by a reader of the documents' caveats (a model): promise 9 had gained an exception for restarts with no fix, and the recorded check's X35 had excused 205 messages.

**Cause.** A publisher is answered while a subscriber's node is out of reach, since the message waits in the link. If the sender then ends, neither side knows that anything is missing.

**Options.** To hold the publisher's reply until every subscriber's node has the message would stop all publishers for one paused node. To close all subscribers whenever a node ends would close them at each crash, when nearly none has missed anything.

**Fix.** `broker/witnesses.rs`. When a feed stalls, the sender names its peer to three nodes that it can reach, on other hosts if there are any, and tells them again once the feed is empty. A witness that sees the sender dead or gone sends `Gap` to that peer, which closes its subscribers.

The first version answered the publisher as soon as it had told the witnesses, and after 1.5 s in any case. With the simulator's excuse removed, 5 of 625 seeds with messages still failed: the witnesses were cut off too, or the message had not left at all. So the publisher is now answered only once the witnesses have answered, and gets `UNCERTAIN` after 3 s. None of 775 seeds then missed a message.

**What remains.** Witnesses keep this in memory, so a gap goes untold if they all fail together with the sender.

**Tests.** `a_subscriber_is_closed_if_a_node_ends_with_a_message_that_it_could_not_pass_on` and `a_message_that_no_other_node_has_heard_of_is_not_answered`. The simulator and the recorded check no longer excuse a message whose node has ended.

**Cost.** The message `Backlog`, in protocol version 3. Nothing is sent while no feed is stalled.
