# 3152 An aim above the floor

Subject: rebuilding. State: replaced by 4801.

A repair aims to end in 30 s, and to move three pages for each that is decoded for a client. Up to that rate its window goes by the median path, and not by the worst.

**Problem.** On real servers a rebuild took 148 to 180 s, where the links allowed 15 to 28. Reading [the rule](2501-one-rule-for-the-window.md) beside those runs showed three causes.

1. **It goes by the worst of all the peers that have answered anything**, leases included. Among 44 peers on virtual machines, some are always robbed of their cores.
2. **It put a delay down to others only while the window was under 32 pages.** A real floor needs more than that when a round takes 60 ms, so a large repair that had fallen to its floor stayed there. The model's repairs were all small enough.
3. **A small window is dear.** A batch takes about 24 packets whatever its size, so one of 16 pages costs nearly half as many packets a page as a client's decode does.

## Is it worth pushing?

Say that clients' decodes overfill the links by a share d of their own traffic, and that a page costs them c times what it costs in bulk. To rebuild at once takes less from clients than to yield if d times c is over 2.
Where bytes are the limit, c is 1, and pushing never pays. Where packets or CPU are, c is 4 to 35. So the rule must push through a delay that is not its own, and never into a link that it has filled.

## First try: a higher floor

The floor was raised to a multiple of the pages that clients had waited for. [The rig](3151-cold-reads-in-rounds.md#on-one-machine) is the last entry's, and each figure is one run.

|links, keys|multiple|batches in a window|rebuilt, s|read p99, ms|pod time lost, s|
|---|---|---|---|---|---|
|600 Mbit/s and 5,000 B a packet, even|none|4|40.0, 31.8|79, 59|7.8, 6.7|
||none|1|32.6|60|6.7|
||1.5|1|37.8|67|6.6|
||3|4|29.4|98|7.4|
||3|1|23.3, 26.0|129, 98|9.1, 7.4|
||6|1|27.0|113|8.3|
|the same, Zipf 0.99|none|4|52.9|57|7.8|
||3|1|37.2|57|7.0|
|300 Mbit/s, even|none|4|25.2|44|2.5|
||1.5|2|23.1|89|3.7|
||3|1|23.5|102|5.2|

It took 30% off the time where the links had room. Where they had none, it gained nothing and doubled the tail, as the arithmetic says: a floor may add 50 ms of queue. And with Zipf keys at half load, clients' decodes are too few to raise it.

## The rule

- Up to the aim, the window takes the step that the **median** path allows, as long as no path is over four times its target. A link that the repair has filled delays most paths, so there nothing changes.
- A repair that is held at its floor or its aim, *and reaches it*, puts a lasting delay down to others.
- While clients need room, only the three pages for each of theirs count. A source keeps to the same multiple.
- Where targets are over 5 ms, a window is asked for in two batches, not four.
- A small repair aims for 50 spans a second. The simulator's fill beside a busy lane had a path that was late now and then, and crawled.

In a model of one heir among twenty peers with round trips of 5 ms, some of which are late for half of the time, and with an aim of 6,000 pages a second:

|late peers, and by how much at most|pages a second without the aim|with it|pages in a batch, without and with|
|---|---|---|---|
|2, 40 ms|67,000|117,000|294, 351|
|4, 40 ms|9,200|23,900|82, 141|
|6, 40 ms|3,200|15,100|36, 95|
|6, 100 ms|1,100|6,100|22, 86|
|4, 300 ms|6,600|15,700|142, 212|
|6, 300 ms|1,900|3,800|47, 77|

**What it costs.** One source whose link cannot carry the aim, among others that can, gets four times its target and a little more: 56 to 69 ms in that model, against 11 to 13. On a network with round trips of 0.2 ms that would be about 5 ms.

## What failed

|try|result|
|---|---|
|Push while the median is under twice its target.|Four heirs on a thin link queued for 11.9 ms, against 3.4.|
|Retreat gently while some path is very late.|The delay was then never put down to others, and six late peers gave 1,900 pages a second against 4,200 with no aim.|
|Allow any path the floor's 50 ms.|Hosts that hold two sources would have that queue for the whole of a rebuild, on any link under 5 Gbit/s.|
|Judge by one round whether the aim is reached.|A round's rate is too rough. The repair stayed at its aim, on a link that had room for four times as much.|

**On real machines it has shown no gain yet**: [3154](3154-rebuilds-at-a-real-size.md#what-stands-in-the-way).

**Wrong guess.** That clients' decodes were the whole cause. Real servers at half load, with few cold keys, were as slow.
