# 4900 A subscription does not wait for every node

Subject: clients. State: current.

The node that publishes matches the patterns itself. So a node that is out of reach can leave a new subscriber out only of its own messages, and can say afterwards whether it has.

## The problem

On 240 servers, 192 subscribers to patterns kept a storm going ([4901](4901-the-storm-of-subscribers.md)). Each `PSUBSCRIBE` needed all 720 homes within 1.5 s, since one home without the pattern misleads every publisher ([2125](2125-nothing-is-delivered-past-a-gap.md)). Among 960 nodes some home is always stalled.

A subscription must be written where each publisher reads. If a message is to cost the same in any size of cluster, a new pattern must therefore reach every node that publishes. That much cannot be saved. What can be saved is to need them all at once, and to do it again.

## Options

Only the last two were built. The others were dropped by reasoning.

|option|verdict|
|---|---|
|Share a node's confirmation, and keep a pattern after its last subscriber. The study proposed this.|The drill's client goes to another server each time, and no first confirmation ever ends. Not enough alone.|
|Wait for the homes with no deadline.|The client gives up after 3 s, and starts again elsewhere. The same storm, at half the rate.|
|Give a pattern a home, by its first bytes.|Each message would ask that home too. All channels that begin with `user:` would meet at one node.|
|One keeper of patterns in each pod, which publishers ask.|A subscription would need ten nodes. But each message takes another round trip, to a node with the load of 72 homes, whose stall stops its pod's messages.|
|One keeper, from which homes hold leases.|Every subscription waits out a lease, and the keeper's stall stops all messages.|
|Answer at once, and have a late *home* say whether it has given a list without the subscriber.|Until it has said so, nothing may be delivered from any publisher. That is the second option again.|
|**The publisher's node matches the patterns, and a late one accounts for its own messages.**|Built.|
|**The first option, on top of that.**|Built. A client that comes back to its node waits only for the members that were missing.|

## The rule

- A node's first `PUBLISH` takes the census that homes already take. From then on it is told of each pattern, and matches its own messages. At cluster version 5 no home does that for it.
- A new pattern asks only the nodes that have taken a census. A member that has not is asked once in the life of the subscriber's node, to show that it knows of that node.
- After 1.2 s the subscription is answered, whoever is missing.
- A late member's answer says for how long it has published on no channel that begins as the pattern does. It keeps at most 512 beginnings, and shortens them when there are more. No two clocks are compared, only two lengths of time, with an eighth to spare.
- The subscriber is closed if that time is too short, if the member ends, or if a member that the map calls up has not answered after 3 s more. It is also closed in place of getting a message of that member, or of a gateway's client, before the answer.

The wait for a map that follows a dead home ends in the same way, so subscribers to channels gain too.

## Wrong guesses

- **That a member which the map calls silent could keep the old rule,** and close its new subscribers when it is back. By the run's 15 verdicts, some host was silent for about half of the time.
- **That the time of a node's last message would do.** A stalled publisher is publishing, so only the channel tells.
- **That the turn's clock dates a message.** A process can be paused between reading the clock and reading the request. So both sides judge by the clock of a later turn.

## Packets at 240 servers, by arithmetic

The drill has 192 publishers, about 170 homes of their channels, and so about 330 nodes with a census. A question to another pod takes six packets with its answer and acknowledgement, over a hub.

|state|all servers|each server|
|---|---|---|
|9,600 messages a second, with lookups|about 100,000 a second|400 a second|
|subscriptions in calm, or with stalls of under 4.2 s|none|none|
|the start: 330 censuses, and 192 first subscriptions|3 million, once|12,000, once|
|one subscriber moves to another node|3,300|14|
|all 192 do, as after a rack's death|630,000|2,600|
|a host is called dead or leaves the map, and [each node with subscribers asks all](1341-a-sender-ended-with-all-its-witnesses.md)|1.1 million|4,600|
|the worst case: some publisher is always out of reach for over 4.2 s, and is never called silent|145,000 a second|600 a second|

The storm took about 4,400 a second at each server. None of this table has been measured at that size.

## What it costs

- A node's first `PUBLISH` waits for its census, for at most 0.6 s, and the node then has a link to every member. Only homes had those.
- Each message takes one more lookup in a hash table.
- Messages go on to a node for 5 s after its last subscriber to a pattern has left.
- `Barrier` and `Answer` have one more field each. Below cluster version 5, a pattern still waits for every home.

**Left.** The round after a member's end still asks every member, since any may be a witness. A host's nodes now share one round if they end within half a second, unless another host has just ended.
