# 1327 A former owner's events came behind later ones

Subject: clients. Kind: bug. State: current.

Each event carries the version of its writer's map, and a subscriber that would get one out of order is closed.

**Found** by a tester of the gateway and messages (a model), as gateway-13. A key was incremented, its owner was paused, and the key was deleted at the next owner. A subscriber at a third node got `del`, and then several `incrby`.

**Cause.** A lane's messages keep their order only within one node. A former owner that runs again sends what it had queued, and its links may hold more.

**Options.**

|option|verdict|
|---|---|
|The former owner drops the events of a lane that has left.|That loses events in silence, and does not reach those that are in a link already.|
|The next owner waits for the former one's events.|The former one may never run again.|
|Close every subscriber of events at each failover.|Nearly all of them have missed nothing.|
|The subscriber's node notices a late event.|Chosen.|

**Fix.** `broker/event_order.rs` keeps, for each slot, who has last announced, since which version, and a bit for each key. An event of an older version is late if its key's bit is set, and its subscribers are closed in place of getting it. A former owner also sends its last events straight to all members, since to ask the next owner for their subscribers would let that owner's events overtake them in every planned move.

**Test.** `no_event_of_a_former_owner_is_delivered_behind_a_later_one_of_its_key`.

**Cost.** A field in `Deliver`, in protocol version 3, and up to 1.3 MiB on a node that hears events of every slot. Keys share 64 bits, so a subscriber can be closed for an event that was in order.
