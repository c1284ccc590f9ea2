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
A host is late with 18 misses in 9 ticks, as two other hosts count them, or with half as many in 24 ticks. It is named if that is three times the misses of the worst host that the pod could not spare, and the store's own work does not explain it.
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

RESULTS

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
- **That enough old misses should do.** Peers' ticks drift apart, so a spell of half a second grew to nine ticks after it had ended. The last miss must be recent.

## What is left

- **A spell of over about a second begins a rebuild.** The host is released about 6 s after the spell, and takes back from its layers whatever the heirs have not finished. To hold the heirs back for those seconds would spare a large host that much traffic, but leave its keys cold and its pod without roll calls. That was not built.
- A host whose network turns bad during another's rebuild is not named until that ends. Nor is any host in a congested pod, unless it keeps being called away.
- A lost zone in a pod with recent hiccups still waits up to 3 s for its verdict.

The three old detectors are in release 0.3.0.
