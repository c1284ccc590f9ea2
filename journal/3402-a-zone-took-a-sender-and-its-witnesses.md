# 3402 A zone took a sender and its witnesses

Subject: clients. Kind: bug. State: current.

A member that has been silent for 3 s now counts as ended, where a node counts the hosts that could have hidden a gap.

**Found** by the simulator, with a publisher added to every seed. A `PUBLISH` was answered while its subscriber's node was out of reach, and the sender's whole zone then lost its power. The subscriber stayed open, and never got that message. 0.3.0 has the same code.

**Cause.** [The count of ended hosts](1341-a-sender-ended-with-all-its-witnesses.md) took only members that the map called dead, or had dropped. A host with no power is only silent, and a lost zone stays in the map for as long as it is away. [2052](2052-a-dark-senders-gap-was-never-told.md) had mended the same mistake at the witnesses, and not here.
A cut between zones makes this likely rather than rare: the only witnesses that the sender can reach are then in its own zone.

**Options.** Witnesses in other racks would leave a sender with none during such a cut, and three dark hosts in different racks would still hide a gap. To count every silence at once would have each node ask all others at each missed roll call.

**Cost.** Every subscriber is closed if three hosts are silent for 3 s, even if they come back.

**Left.** With no controller, or no quorum, the map calls nobody silent. The gap is then told when the map goes on.

**Test.** `a_subscriber_is_closed_if_a_sender_and_its_witnesses_lose_their_power_with_their_zone`.
