# 2125 Nothing is delivered past a gap

Subject: clients. State: current.

A subscription is answered only once no publisher that its node hears from can be given a list without it.

**Found** by a reader who had not written the broker (a model), in two forms. With one broken link, a new subscriber to a pattern got every other message of one connection for 3 s, and was then closed. If the controller blamed the home meanwhile, the subscriber missed six answered messages, got the later ones, and was still open after 63 s.
The simulator saw neither. It judged subscribers only after the faults had healed, and a closed subscriber owed nothing.

**Cause.** [1328](1328-a-subscription-that-a-home-had-not-heard-of.md) answered a subscription that a home had not heard of, and [2053](2053-a-deaf-subscriber-stayed-open-while-a-link-was-down.md) closed it later. Both took a home that is out of reach for one kind of thing. There are two: one that publishers still ask, and one that they have stopped asking.

**Options.**

|option|verdict|
|---|---|
|Deliver nothing while the doubted home is up, and close when it is called silent.|It mends both cases as they were found. But a publisher whose map is behind still asks a home that is already silent, and its next message comes past the gap.|
|Deliver nothing in any doubt.|It is exact, but every new pattern is deaf for the 30 s in which a dark host stays a member.|
|Have every subscription wait until all members have the present map.|Former homes need no tracking then. But one dark host would put all new subscriptions in doubt, and not only those of its channels.|
|Have publishers count the subscriber's node in, wherever they ask that home.|It would serve the subscriber across the broken link. It needs a new message, and does not cover the home's own publishers.|
|Have a home answer only under its lane's lease.|It would also stop a former home's own publishers. But idle owners have no lease, and homes of 0.3.0 would not obey.|
|**Wait for a present home, and bypass a former one.**|Built.|

**The rule.**

- A home that publishers ask must confirm the subscription, or be replaced. After 1.5 s the connection is closed with no answer, and with none of the messages that were queued behind the answer.
- If a former home cannot be told, all other members confirm that they have the present map. That is remembered until the map changes, so a dark host costs one round for each node, and not for each subscription.
- A member that confirms neither can leave the subscriber out only of its own publishers' messages. Its first message of any kind closes the subscriber, and so does any change of its state in the map.
- No message overtakes its sender's map. Otherwise the home of a lost lane could come back, and mislead a publisher whose next message arrives before the news. That costs one barrier for each map and each node with subscribers.

A subscriber behind a gateway has a connection of its own to a node, so the same holds for it.

**The check.** When a connection gets a message, the simulator now requires every earlier message of that publisher which any of its subscriptions is owed. The publisher's answer may come later, and is then the breach.

**Cost.** While a home is out of reach and cannot be replaced, as with no controller, its channels and all patterns cannot be subscribed to. They used to be answered, and closed after 3 s.

**What is left.** A former home that is cut off, goes by an old map, and still reaches enough nodes to take messages, answers its own publishers. A subscriber that lacks those is closed only when that home is back or is dropped from the map. It gets no later message of theirs.

**Tests.** `a_new_subscriber_gets_nothing_past_the_messages_of_a_home_that_it_cannot_reach`, `a_new_subscriber_misses_nothing_if_a_home_that_it_cannot_reach_is_then_replaced`, `a_pattern_is_served_while_a_dark_host_is_still_a_member`, and `the_simulator_catches_a_message_from_beyond_a_gap`. The planted bug needs a broken link that costs no home its lanes. 150 ordinary seeds missed it, and so did 300 once the client replaced a connection now and then. That script catches it, but only with the new connections.
