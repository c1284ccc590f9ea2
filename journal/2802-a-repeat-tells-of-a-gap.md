# 2802 A repeat tells of a gap

Subject: clients. Kind: bug. State: current.

A receipt keeps the channels on which its request has published, and a repeat closes their subscribers before it is answered.

**Problem.** A message leaves only once its write has been saved. If the owner ends in between, the heir has the write and the receipt, and nobody has the message. Witnesses know nothing, since the message never waited in a link. A repeat then got the script's reply, and the subscriber stayed open with a gap, against promise 9.
This was suspected by reasoning, and is real: the simulator shows it every time that the parities' answers are held back and the owner is killed. A gateway avoided it by giving such requests no ticket, so a purchase that announces itself got `UNCERTAIN` in every failure.

|option|verdict|
|---|---|
|Answer the repeat with an error.|True, but promise 10 gives the real reply.|
|Keep the messages in the receipt, and publish them again.|A subscriber could get them twice. To prevent that, every subscriber's node would have to remember every such ticket for two minutes.|
|Save a second delta once the messages have been delivered.|It doubles the cost of each such request, and only narrows the window.|
|Keep one bit, and have all nodes close all subscribers.|One client's timeout would close the whole cluster's subscribers.|
|**Keep the channels, and publish a gap on each.**|Chosen.|

A gap is an empty message with one more flag. So it takes the way of any message: it is looked up at the home, reaches patterns, waits in links, is witnessed, and holds the reply. Its receiver closes the subscribers, as it does for a message that is late. The channels stand before the reply in the receipt, behind a byte that begins no reply, so the table of receipts is unchanged.

A gateway now gives a ticket to every script and transaction that names a key which it may write. If it may publish nothing more, since earlier messages have ended with their node, it settles the write in doubt, and does not call it uncertain.

**Cost.** A repeat closes subscribers who did get the message, as when only the reply was lost. That takes a fault, and they lose no message unknowingly.

## What has no exact answer

A request that publishes and writes nothing, such as `PUBLISH`. Take two histories. In one, the node ends just before it reads the request. In the other, it delivers the message to a subscriber of its own, and ends before it replies. The subscriber's connection has ended with the node in both, and no other process has heard of the request. So all that survive are in the same state. To send the message again gives a second copy to that subscriber once it is back, in the second history. To answer without sending reports a message that nobody got, in the first.

Only a record on other nodes *before* the delivery could tell the two apart, and that would make every `PUBLISH` a saved write. An application that wants that can have it, by publishing from a script that names a key.

**Tests.** `scripts/repeated_publishers.rs` of the simulator, with the planted bug `repeat-tells-of-gap`, and `a_repeat_closes_only_the_subscribers_of_the_channels_that_its_request_has_published_on`.
