# 4511 Subscribers of a node that was cut off

Subject: clients. Kind: bug. State: current.

A node closes its subscribers once it has been cut off for 3 s.

**Found by** rights8-3. They stayed open, answered `PING`, and missed every message for 45 s.

**Cause.** Only a word from outside closed a subscriber, and such a node gets none.

**Fix.** The broker asks the question that already refuses new subscriptions. The outbox now answers it for both.

**Cost.** A node that has lost most of a stripe's holders closes its subscribers, even if those holders are really dead. It cannot tell.

**Test.** `a_node_that_is_cut_off_closes_its_subscribers`.
