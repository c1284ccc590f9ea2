# 5100 Fronts are off by default

Subject: overload. State: current.

A stock client takes a front for the owner, and in three ways no front can answer as the owner does. So `--hot-key-reads` is now 0 unless an operator sets it.

## The problem

Fronts began unasked, so one team's crowd of readers changed what another team's program saw: [its unread writes did not run](5101-unread-writes-at-a-front.md), [its search found keys twice](5102-a-round-found-a-hot-key-twice.md), and [it heard no events](5103-no-events-at-a-front.md).

## Why none of the three can be mended

Each time, two clients send a front the same bytes, and need different answers.

|request|one client|the other|
|---|---|---|
|A write, and then a close|It has read `MOVED`, and repeats the write at the owner. The front must not run it.|It has read nothing. The front must run it.|
|`KEYS` for the tag|It asks only the slot's node, as Jedis does. It needs the keys.|It asks every master, and gets them from the owner. It needs none.|
|`SUBSCRIBE` to a key's events|It listens only at the slot's node. It needs the events.|It listens at every master, and would hear each twice.|

The first goes away only if a front forwards every write and redirects none. That was 0.4.0, and it undid confirmed writes ([4000](4000-a-front-forwards-only-reads.md)).

## Rules on whom a front is shown to

None of these was built, so they have no figures.

|rule|verdict|
|---|---|
|Only machines that have never written the slot, searched or subscribed|Its first such request is sent by the map that it has, and is the one that goes wrong.|
|Only clients of our packages|They read every reply. But they search and subscribe as their libraries do.|
|Nobody: steer readers by `MOVED`, and show the owner in every map|go-redis, Jedis and Lettuce learn nothing from `MOVED` but to read the map. Each read would cost the owner a redirection, which is as dear as the read.|
|A front under a second address, and an owner that leaves the slot out of its searches|The owner cannot know which map a client has. One with an older map would miss the keys, which is worse.|
|Fronts as replicas, for clients that send `READONLY`|Right, since writes, searches and subscriptions go to masters. But `CLUSTER NODES` cannot show a master as a replica of one slot, and clients must opt in. It is a new feature, and the best lead.|
|**Only where an operator has asked**|Chosen. The guide lists what must be true of the clients.|

## What rests on fronts

The brief does not: it asks that a dead node's hot keys stay readable. The promise that a hot key delays no other key rests on [the line](2651-a-line-for-the-hot-key.md), and its tests have no fronts. The promise that a crowd gets fronts now names the flag.

## What it costs

These figures are of [3004](3004-the-bystanders-of-a-hot-key.md) and [3201](3201-the-event-on-separate-machines.md), and were not measured again.

- With no flag and no gateway, a key is held to one core: 60,000 to 80,000 reads a second with no pipelining, and about a million at a depth of 32. Through a front, a lone read cost its owner 2 µs in place of 14.
- Kestrel's busiest key would get 269,000 reads a second under one Zipf law. It had lost its fronts already with 4000, since all its readers write it too. So only keys that are read by many and written by few lose by this change.
- Eight gateways held 2 million reads and 50,000 writes a second of one key.

A node no longer looks for crowds by default, which saves a little on one request in 32.
