# 2053 A deaf subscriber stayed open while a link was down

Subject: clients. Kind: bug. State: current.

A subscription that a living home could not be told of is now closed within 3 s of its answer.

**Found** by a tester who kept a record of requests (a model), as witness-3. One link was down, between a drained node and a channel's home. A subscriber at the drained node got none of 200 answered messages in 45 s, and its pings were answered.

**Cause.** [The doubt](1328-a-subscription-that-a-home-had-not-heard-of.md) was settled only when the home was back or had ended. That assumed that a home which cannot be reached soon loses its lane. It does not if the two nodes share no stripe, or if no controller runs.

**Fix.** While the map calls the home up, the wait ends after 3 s. A home that the map calls silent is still waited for. Nodes that have that map ask its heir, and to close each new subscriber to a pattern would go on for as long as a dead host is a member.

**Options.** To refuse the subscription at once would also refuse it in the half second before any dead home is noticed, when subscribers are reconnecting. To tell the home through a third node would not help, since the home's own publishers could still not deliver.

**Cost.** A client that keeps subscribing at that node is closed every 3 to 4 s until the link is mended. So is one that needs a dead home while no controller runs.

**Test.** `a_subscriber_is_closed_while_its_node_cannot_reach_a_home_that_goes_on`.
