# 2550 Recorders for a lost zone

Subject: failures. State: current.

Each place of a lost zone gets a follower in each living zone that holds only its changes, so writes go on and a second zone's loss still costs nothing once the first is back.

## The problem

At 4+2 in three zones, each zone has two places of every stripe, and no rack may have more. So a lost zone's places got no heirs, and 73% of all writes were refused for as long as it was away. `lost-rack rebuild` brought them back after 12 s, and gave up the lost zone's pages ([834](834-a-lost-zone.md)).

The goal was writes within 3 s, with nothing lost that waiting would keep. Waiting keeps every key if zone A is away, zone B or any two hosts are destroyed, and A returns.

## What cannot be had

[1605](1605-two-zones-that-write-cannot-outlast-one.md) proves that this takes twice the data once every value has been overwritten. So **writes without end, the second zone's loss, and 1.7 times the data exclude each other**, in any design. What is left to choose is which gives way, and how late.
By default the writes give way, which is what they did from the first second before. `record-all` gives up the ratio, and `rebuild` the second zone.

1605 took that bound for a reason to build nothing. That was the wrong conclusion: the changes of the first minutes are small, and those of a cluster with memory to spare always fit.

## The options

|option|verdict|
|---|---|
|One heir for each place, above its layers.|It fails the hard case. Two places of B and the heir that lives in B are three.|
|Log each delta on other hosts, and replay the log.|It grows with every write, though most go to the same keys. And it is a second way back, which [093](093-layers.md) deleted.|
|An heir in one zone, and a twin that follows it in the other.|It saves one copy of a data lane's changes. But an heir grants leases, so B's two holders and that heir would be a quorum by themselves. If B were cut off, A could return from the twin and help a new owner, while B served stale reads. The heir would have to be a stand-in in all but name.|
|Two more rows of parity over the changes, on the four living holders.|It needs no free host, so six hosts would do. But it decodes from pages of two ages, which is a new kind of decode. Not built.|
|**A stand-in as before, and two recorders that are alike.**|Built. The place stays provisional for leases, witnesses and votes, so none of their proofs changes.|

A recorder is the follower that a planned move already has, with its fill left out. A returning holder already adds an unfilled parity's differences to its pages. So the stripe crate gained only the step below, and a budget.

## Why it is safe

- **Nothing is saved without both recorders.** So either has every saved write, and to freeze either stops all saving that the returning holder would miss.
- **A recorder is half a place.** A place is lost only with both halves, and a host that has no other place of the stripe takes two halves at most. So n hosts cost at most n places, and a zone costs its own m and no recording.
  With three hosts in a zone, the one free host takes both halves. The first sketch put the heirs wherever there was room, and then two hosts cost three places.
- **The two end together.** A difference cannot be split in time, so if one recorder outlived the other, no chain of copies from mixed zones would add up. A restart of either therefore makes a layer, and a new pair begins.

**A zone can be lost in the middle of a return.** The holder's pages are then partly of one age and partly of another, and the other recorder may differ from the first in its unsaved deltas, at both ends. Without an answer to that, the return itself would be a window in which a second zone loses data.

|answer|verdict|
|---|---|
|Have the two recorders agree before the return.|The one that is needed may be out of reach just then.|
|Copy the whole layer to the holder's node first.|It needs the room twice, and a second kind of merge that survives a crash.|
|**Keep the first recorder's seams in the holder's log, and align each part with the other recorder.**|Built. The log already has slots for a seam, so no file changes its format. To begin a recording is the same step, with no page taken.|

**What is weaker than waiting.** A stripe now also depends on two hosts that had nothing of it. Three or more hosts in two zones could destroy a stripe that waiting would have kept, as they destroy others that it would not. A copy that is lost is [made again](5000-a-recording-is-copied-again.md).

## Details that were not obvious

- Pages are named by the version that began them, so the stand-in and the two recorders need three versions. The first already lists an empty recording. Owners then hold their writes through the next two, where they would have refused them and retracted those in flight.
- A stand-in has no handover, and its recorders freeze when it loses the place. So one version first has it hold new writes, and the next gives the place back. Nothing waits for those writes, but a vote takes longer than they do.
- A stand-in may send a parity a delta that no recorder gets. A returning owner took that for proof that its own pages were old. So a tail that has been through a recording no longer counts as the owner's. This was found by reading.
- A stand-in overlaps its recordings in time, so it can never be promoted to an heir above them.
- With one node on a host, a stand-in used to take the free host, which its recorder needs.
- A recorded place waits for its turn to return, as a place with an heir does. Otherwise all of a node's lanes would be out at once.
- A zone's hosts rejoin in different versions. The first was made the heir of the others' places, 76 lanes of 220 in one run, which then had to move home. Now a node that has places of its own to take back gets no recorded place. A host that is minutes behind the first still finds its lanes being rebuilt.
- Every plan of an outage searched all nodes for an heir of each absent place. It now looks first whether any living rack has room. With 960 nodes, the three plans take up to 165 ms each in a build with assertions, and later ones 94 ms.

## Memory

The living zones hold 1.06 times the data, and stand-ins another 0.35. Recorders would add 1.06 if every page changed. A fifth of that gives 1.63, which is the default budget. Each node may add 16 MiB, which is less than the absent processes took.

A recorder takes a whole page of 4 KiB for a changed byte, and a parity's recorder has the changes of k lanes. So scattered small writes spend the budget fastest.

|way to last longer|gain|why not yet|
|---|---|---|
|Keep differences in blocks of 64 bytes.|Up to ten times, for small values.|It is a new format of a lane's files.|
|Leave stand-ins as caches.|The budget would be 2.3 times as large.|A lane that is not whole has no free map, and grows with every write.|
|Let only writes to new pages be refused.|Hot keys would go on.|The owner would have to know each recorder's pages.|

## On real processes

Nine hosts of two nodes ran 4+2 in three zones that were 1.5 ms apart. Each zone had a controller and a member of etcd 3.4. Clients sent 2,000 requests a second, and every answer was checked. The servers shared two cores of a busy machine, so these are upper bounds, and each is one run.

|the lost zone|seconds until every place had its recorders|
|---|---|
|lost power, and did not have etcd's leader|0.7|
|lost power, with the leader|1.5, 2.1|
|had its processes killed, with the leader|1.8, 1.9|
|was cut off, with the leader|1.4, 2.5|

Every write succeeded from the third second on, and the p99 of writes was about that of calm. **The election is most of the time**, and a vote of etcd that splits would pass 3 s.

A zone that came back with its memory had its lanes again within 1 to 4 s. No request failed, and the longest waited 0.3 to 1 s. One that came back empty was rebuilt in 1.5 to 4 s. In one of those three runs a write was uncertain. In another, on a machine that was then far busier, the nodes were overloaded for 5 s after the rebuild. Neither was traced.

Without `--pre-vote`, the member of etcd that had been cut off deposed the leader when it came back, and the return stood still for 2 s. With it, that did not happen.

**The budget is soon spent.** With 1.1 GB of values of 100 B to 4 KB, and writes spread evenly, the first were refused after about 50,000: a twentieth of the keys, at 7.5 KB of recordings for each. Recordings stopped at 431 MB, where the budgets add up to about 420. The living nodes then took 1.94 times the data, of which about 0.3 is what so small a node takes whatever its data.
With Zipf keys, a write took 3.3 KB by the 30,000th, and falling. Scaled to Kestrel's 1.2 million writes a second, the default would last for two to five minutes. An outage of hours needs `record-all` and spare memory, or `rebuild`.

## Tests

The simulator puts about one seed in ten into three zones. Zones are cut off, paused and stopped in its storms. At the end it takes a zone away once more, and every key must be read and written with no excuse. It then destroys that zone, a second one or m hosts, before the return or during it, and no key may be lost.

|planted bug|caught by|
|---|---|
|Only one recorder is followed.|the first seed that is aimed at it|
|Both recorders are in one rack.|two of the first four|
|A return changes recorders with no new alignment.|none of about 300 seeds, so a test of the stripe crate changes them after each reply, and kills the holder at each store|

`scripts/lost_zones.rs` has every pair of hosts, restarts in an outage, the budget and the settings. `tests/real/zones.rs` does the same under load on real processes.
