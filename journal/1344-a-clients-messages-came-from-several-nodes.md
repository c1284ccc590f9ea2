# 1344 A client's messages came from several nodes

Subject: clients. Kind: bug. State: current.

A gateway numbers each client's messages, and a subscriber that would get one out of order is closed.

**Found** by a tester of recorded histories (a model), as ledger-3. One connection sent transactions that each wrote a key and published. One owner lost its packets to the subscriber's node for a second, and the subscriber heard 6, 8 to 13, and then 7.

**Cause.** [1308](1308-one-connections-messages-overtook-each-other.md) keeps a plain `PUBLISH` at one node, but a script or a transaction publishes where its keys are. That node answers once witnesses know that its message is held up. A pipeline of scripts was worse: it went to all their nodes at once, and so lost its order with no fault.

**Options.**

|option|verdict, by reasoning|
|---|---|
|Answer only once the message is delivered, as the tester suggested.|One host without power would give every such transaction `UNCERTAIN` until it left the map. An uncertain message could still be overtaken.|
|Have the subscriber's node wait for the earlier message.|It cannot know that there is one, since it gets only some of a client's messages.|
|Avoid the overtaking where that is cheap, and notice it otherwise.|Chosen.|

**Fix.**

- A pipeline's requests that publish run one slot at a time. A script counts if its body or its arguments name `PUBLISH`, or if the gateway does not know its body.
- The reply to such a request waits 1.5 s for a node that is out of reach, unless the map calls that node silent.
- Every script and message carries a stamp: the gateway, the connection, and a rising number. `broker/publisher_order.rs` keeps the highest for each connection, and the subscribers of a message with a lower one are closed in place of getting it. Only this part must be exact.

**Tests.** `no_transaction_s_message_arrives_behind_a_later_one_from_another_node` and `the_messages_of_scripts_and_transactions_in_many_slots_keep_their_pipeline_s_order`.

**Cost.** One more request to the node for each script and message, and a field in `Deliver`. A node keeps up to 14,000 connections, in about 350 KB. A subscriber that is closed in this way has heard the later message, and not the earlier.
