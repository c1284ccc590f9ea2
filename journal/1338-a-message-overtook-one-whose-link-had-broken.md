# 1338 A message overtook one whose link had broken

Subject: clients. Kind: bug. State: replaced by 1342.

After a `PUBLISH` has got `UNCERTAIN`, a gateway holds that client's next message for 1.5 s.

**Found** by a developer (a model), in one of eight episodes of a tester's recorded load, with resets and packet loss. Six subscribers got a client's message 254 before 252 and 253. The gaps that the checker reported were the same reordering.

**Cause.** Journal/1308 keeps a client's messages at one node, but a node orders only the messages of one connection. A reset gives the next message a new link, while an earlier one may still wait for its channel's home.

**Options.** To close the client is exact, but a library then sends a whole pipeline again. To order all links' messages at the node would have every client wait for any slow home.

**Fix.** A node waits at most 1.2 s for a home, so the gateway outwaits that.

**What remains.** The bound does not hold if that node is paused meanwhile, or if the message waits for longer behind an unsaved write of its link. Only a message that got `UNCERTAIN` can then be overtaken. An exact fix would have the node say when its earlier messages have left.

**Test.** `no_message_overtakes_one_whose_link_to_its_node_has_broken`.

**Cost.** One delay of 1.5 s for a client whose message was in flight at a failure.
