# 1342 A link follows the link that it replaces

Subject: clients. Kind: bug. State: current.

A gateway names the link of an uncertain message, and the node puts the client's next message behind that link's.

**Found** by a developer (a model), as what the timer of [1338](1338-a-message-overtook-one-whose-link-had-broken.md) left. A `PUBLISH` waited behind an unsaved write and got `UNCERTAIN`. The client's next one took another link 1.5 s later, and arrived first.

**Cause.** A message can wait for 13 s at its node, or for as long as that node is paused. No timer covers that.

**Options.** The gateway could ask the node whether the old link's messages have left. That takes a round trip, which can fail in its turn. It need not know, though: only the node must.

**Fix.** Each link has a random number, by which the broker orders its messages, and which outlasts the connection. Until one of a client's messages is answered, each is preceded by `FOLLOW` and the number of every link on which it has left an uncertain one. The broker then holds the new link's messages behind the old link's.
If the old link has failed, the word is `SUCCEED`, and the node closes it too. Its reset may be lost, or lie behind a request that has yet to run. The timer is gone.

**Tests.** `no_message_overtakes_an_uncertain_one_that_waits_behind_an_unsaved_write` and `no_message_overtakes_one_whose_link_to_its_node_has_broken`.

**Cost.** Other clients' messages on the new link wait too. Nodes of 0.2.0 do not know the request.
