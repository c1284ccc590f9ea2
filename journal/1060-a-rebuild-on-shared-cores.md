# 1060 A rebuild on shared cores

Subject: rebuilding. State: open.

A node that waits for cores takes no rests, and one whose cuts bring no relief starts again at full speed, so a crowded machine is protected about as soon as under 0.1.0.

## The problem

[The pacer](960-a-span-is-its-own-probe.md) cuts its rate after two slow spans, and can afford about four cuts a second. A span waits for the slowest of six sources, so on shared cores some pairs are slow at any rate. That is TCP on a lossy link: the rate falls until the cuts are rare enough.

A trace with 24 spinning processes on the pod's four cores showed why the old allowance failed.

|ms|median|ninth decile|
|---|---|---|
|a tick's lateness, on a typical node|2.2|8.5|
|a span's time|8.8|22|
|the rest after it|3.8|12|

The allowance followed the median tick, which Linux serves almost promptly. In three rounds of four the window was one span, though the pings stood at a third of their target or less.

## The design

- **The wait for a core is that of the third latest of twenty ticks.** A pause makes only one tick late.
- **From 4 ms, the node is crowded.** It takes no rests, and only the pings steer its window.
- **Four cuts with no run of quick spans are futile**, if the pings meet no standing queue. The node then bears twice that delay, and starts at full speed. That covers an heir whose own cores are free and whose sources' are not.

|option|why it lost|
|---|---|
|Only a wider margin, from the same ticks|Tried once: 3.6 s against 5.5 s, where 0.1.0 took 2.4 s. The window still grew by 6% in each round of 28 ms.|
|A fixed least rate|It would be too much for a link of 30 Mbit/s, or nothing on a real one. Reasoned.|
|A floor from the link's speed, as the quickest span shows it|A shaper lets one span through at the speed of loopback. Reasoned.|
|The kernel's count of waits for a core|It misses time that a hypervisor steals, and a late tick does not. Reasoned.|

## Measured

Ten nodes lost a silent host with 72 MiB, on four cores of a shared machine beside those 24 processes, with no limit on the links. The builds ran alternately. The later two are development builds.

|build|protected after, s|
|---|---|
|0.1.0|3.4, 3.5, 3.4|
|before|17.6, 9.9, 4.8|
|after|4.5, 2.9, 4.2|

Only the model of a link shows the rules apart. Its sources wait up to 10 to 40 ms. Heirs with free cores used 2% to 24% of the link before, and 63% to 86% with the rule of futile cuts. Crowded heirs use 96% or more.

On eight quiet cores, two silent hosts cost 48 to 117 ms of pod time with that rule and 41 to 117 ms without, in six runs each. Read p99 was 6.3 to 9.4 ms against 4.1 to 7.6. So it does misfire on a full link, up to ten times in a pod's rebuild, for about 1.5 ms of p99.

## What it costs, and what is left

- **Crowded cores and a full link together are slower for clients.** On four noisy cores with links of 80 Mbit/s, a host that was down for 5 s cost 711 to 2,365 ms, against 382 to 1,310 before, in five runs each. Most of that fell in the rebuild. Protection was put first.
- **With free cores and no limit on the links, a rebuild under load is still far slower than before pacing.** In `measure valkey`, 9332a764 was protected after 9.4 to 11.3 s when two servers died, and 2.0 to 4.8 s when one froze. On another day, ffe3a8f took 2.3 to 2.9 s and 1.2 to 1.7 s.
  In return, read p99 after two deaths was 2 to 11 times calm, against 13 to 103. The cause was not traced. The target of twice the calm round trip and 0.7 ms may be shorter than a source's turn of pages. The next step is to trace that run, and to widen the target while no link is full.
- The floor is no guarantee, since no node knows its link's speed. One run of two deaths took 2.59 times the links' floor.
- [The ten real hosts](972-ten-real-hosts-again.md) were not run again. Their stolen time should make ticks late, but that is reasoned.
- A parity still fills only from the data lanes, and two lost lanes are still read twice. Both need new messages in the stripe's protocol ([881](881-a-window-below-one-span.md)), and neither was begun.
