# 4515 PUBSUB at a gateway

Subject: clients. Kind: bug. State: current.

A gateway asks every master for `PUBSUB`, and adds the answers up.

**Found by** studio8-2. socket.io asks `PUBSUB NUMSUB` how many game servers to wait for, and listed a third of its players.

**Cause.** The gateway calls itself one server, but asked one node.

**Fix.** It is a round of all masters, as for `DBSIZE`, and costs as much. A subscriber at a node that is no master is not counted, as in a Redis Cluster whose masters are added up.

**Test.** `pubsub_describes_the_subscribers_of_every_master`.
