# 2600 One rule for slow hosts

Subject: failures. State: current.

Peers count the deadlines that each host misses, and one that keeps missing far more than its pod is put aside until it is prompt. That replaces three detectors, which between them let a sick host keep its lanes.

## The problem

One host of twelve was stopped at random for 40% of its time, as [the worst of 240 machines](1075-240-machines-again.md) were. The pod's write p99 rose from 1 ms to over 120 ms, and stayed there.
Release 0.3.0 had three ways to a probation, and this host fell between them:

|detector|wanted|but|
|---|---|---|
|[slow](082-slow-nodes.md)|a late answer in half of the ticks, and no transfer in the pod|each roll call replaced the host's parities, which is a transfer|
|[starved](882-starved-and-lossy-hosts.md)|five findings of roll calls in a second|stops of 200 ms come twice a second, and stops of 10 ms are over before a call ends|
|lossy|waits of 0.1 s, at a host whose own timers are punctual|its timers were not|

When it was named all the same, only the first and last could keep it there, so it was released within seconds.

## The rule

A node times the answers to its lease requests and pings. The deadline is 15 ms and three times its median peer's wait. It reports, for the last 4 s, in which ticks each peer was late and by how many deadlines.
A host is late with 18 misses in 9 ticks, as two other hosts count them, or with half as many in 24 ticks, or with 24 in seven ticks of one second between prompt answers. It is named if that is three times the misses of the worst host that the pod could not spare, and the store's own work does not explain it.
While it is on probation every peer pings it in each tick, and a third of that evidence keeps it there.

Whether prompt answers come between the late ones, and whether the host's own timers are late, now only choose the words of the warning, and between a move and a takeover.

## The options

|option|verdict|
|---|---|
|Add a fourth detector, on the lateness of a host's own ticks.|A prototype met the goal for random stops. It sees no loss or delay. It is also blind to a quota: a tick is due 100 ms after the last, so it falls into step with a period of 100 ms and is never late.|
|Have the controller call the roll of a suspect every 20 ms, and count those misses.|Not built. It samples evenly under any load, but sees nothing of the links between nodes, and a controller's connections resend a packet only after 200 ms.|
|Count only the ticks in which a host is late.|Not built. Five stops of 16 ms in 4 s, which harm nobody, would count as much as five of 200 ms.|
|**Count missed deadlines and ticks, at the peers.**|Built.|

Roll calls, silence and blame are unchanged. They answer another question, in 20 ms and not in seconds, and one deadline for both would have slowed every failover.

## The results

Twelve hosts of two nodes ran as real processes on three cores of a very busy machine, with 2,000 requests a second, for 12 to 14 s after the fault began. Calm p99 was 4 to 8 ms. No answer was wrong.
A second is bad if the p99 of its reads or writes is over 20 ms. Those of the sick host's own keys count too. Each figure is one run. The new rule's are from three builds during its making.

|fault|before: named after|bad seconds after the fifth|now: named after|bad seconds|
|---|---|---|---|---|
|stopped 40% of the time, 50 ms on average|10.8 s|7 of 7|2.5 s|0|
|the same, 200 ms|never|7 of 7|4.0 and 2.1 s|0 and 2|
|the same, 10 ms|never|3 of 7|4.2 s|0|
|two such hosts, 50 ms|never|7 of 7|1.4 and 1.5 s|0|
|a quota of 60% of the CPU that it was using|never|7 of 7|1.3 s|0|
|20% of its packets lost|5.1 s|1 of 7|6.9, 1.7 and 1.8 s|3, 0 and 0|
|5% of its packets lost|||never|7 of 7|
|stops of exactly 2 ms, or 20 ms|||never|0|
|every host stopped 7% of the time, 8 ms on average|||nobody|7 of 7|

With the final build, d9a490d3, and 6,000 requests a second for 25 s, stops of 50 ms left no bad second of the last 20, and stops of 200 ms left one, of 22 ms. Release 0.3.0 had 10 to 20 in such runs.
With repairs held to 64 KiB a second, to stand for a large host, a spell of 2 s was named after 1.2 s and released after 7.8 s. All 32 lanes came back from their layers, and no rebuild had finished.

The cause of the run of 6.9 s was not found, since its log was not kept. A lossy host's word against its peers has since been discounted sooner.
**A host that loses 5% is not named.** Peers resend after 8 ms, and so miss few deadlines. Its own clients wait for TCP's 200 ms, which probably made those seconds bad. No node times that.
What a silent host costs was not measured again on a quiet machine. The simulator's bounds on it, 50 ms for parities and 80 ms more for data, hold as before.

## What each part gained

These are from the simulator, in a pod of twelve, with each part added in turn.

|without it|so|
|---|---|
|A host with stops of 200 ms was not named in 5 s. It seemed punctual whenever it was not heard, and its own roll calls then excused it.|The controller goes by a node's last report. A transfer does not excuse a host that its own timers show to be stopped.|
|A delay of 100 ms took 4.0 s, and a lossy host beside a stopping one was not named in 5 s.|A transfer that a sick host's absence began excuses only a lateness that begins 1.5 s later. Moves rest once, at once, so that a suspect can be judged.|
|A host that is sick only under load would be tried again after 4, 8 and 16 s.|A relapse within 20 s of a release counts as three. The trials come after 4, 32 and 64 s, and each takes 1.2 s.|
|Stops of 2 s in every 5 make too few late ticks. On twelve real servers, one host was called away and given its lanes back some twenty times.|A third absence in a minute is a probation.|
|At 2+1, an owner times only its one parity, and had nothing to compare it with. Two of 1,000 seeds showed that.|After a long wait it pings a few more holders.|

## Wrong guesses

- **That it would be shorter.** The controller's files on slowness, stops and roll calls had 960 lines, and now have about 1,200. Three sets of thresholds became one, but each excuse came from a real false verdict, and all had to stay.
- **That a busy node should excuse its host.** In the simulator some nodes seem to use a whole core. A host is now excused for its stops only if every node that stops is busy.
- **That the longest wait of a tick would do.** It let a host with many short stops delay one write in fifteen.
- **That a peer's old round trip is a fair yardstick.** One that was learnt on a slower network tripled the deadline for good.
- **That the deadline should be the greater of 15 ms and three waits.** With a round trip of 9 ms, a host that stopped for 80 ms twice a second was then named, which an older test forbids. It is their sum.
- **That one threshold would do.** There are three pairs of misses and ticks. The last was added because a host that runs a fifth of the time must be named within a second, and with nine ticks that failed in 5 of 12 schedules. A smooth curve through the three would be neater.
- **That enough old misses should do.** Peers' ticks drift apart, so a spell of half a second grew to nine ticks after it had ended. The last miss must be recent.

## What is left

- **A spell of over about a second begins a rebuild.** The host is released about 6 s after the spell, and takes back from its layers whatever the heirs have not finished. To hold the heirs back for those seconds would spare a large host that much traffic, but leave its keys cold and its pod without roll calls. That was not built.
- A host whose network turns bad during another's rebuild is not named until that ends. Nor is any host in a congested pod, unless it keeps being called away.
- A lost zone in a pod with recent hiccups still waits up to 3 s for its verdict.

The three old detectors are in release 0.3.0.
