# 101 One estimate of a pod's trouble

Subject: failures. State: current.

One record of hiccups sets the wait for silence, there is one probation, and the timers are in one file.

**Problem.** Four mechanisms answered "is this pod troubled?", each added after a failure of the last, and each with its own memory:

| | counted | remembered for | the wait for silence |
|---|---|---|---|
| late neighbours ([011](011-the-detector.md)) | nodes whose heartbeat was 0.3 s late | 5 s | 0.5 s for each, up to 3 s |
| stall threshold | hosts that explain the stalled links | while stalled | the same, for blame |
| congestion ([030](030-overload-without-a-cascade.md)) | three stalls with no host in common that recovered | 5 s | 10 s |
| jitter ([083](083-timeouts-that-follow-the-pod.md)) | three hiccups with no host in common, in 2 s | a half-life of 20 s | eight times their length, up to 3 s |

They met badly. The end of a congestion fed the jitter, so a real silence 5 s later took 3 s to act on, where it had taken 0.5 s. There were also two probations, with two periods and two ways to double.

## The estimate

All four ask how many hosts it takes to explain the recent delays. So there is now one record of hiccups, from which the six longest with no host in common are taken. Each adds twice its length to the
timeout, up to half a second. If three of them are stalls that recovered, the pod is congested.

| option | verdict |
|---|---|
| Eight times the third-longest hiccup, alone | Learns nothing from two hosts that pause for 0.4 s, which the late neighbours did. |
| Half a second for each host with any hiccup | Two heartbeats that are 0.1 s late would double the wait. |
| The sum, with hiccups of any length | Waits of 20 ms are normal between machines. With one bad host they would make it 0.7 s. Those under 0.1 s are left out. |
| The sum, with everything remembered for 20 s | Keeps the 3 s after a congestion. |
| The sum, with everything remembered for 5 s | Built. Replaces too many: see below. |
| **The sum, with a link's hiccup remembered for 5 s and a host's for 20 s** | Chosen. A queue drains with its load, but a crowded machine stays crowded. |

The first four were reasoned, against the scripts in `crates/controller/tests/scripts`. The one signal that no script missed was dropped: a second more if the controller hears a minority, which replaces nobody anyway.

**Needless replacements,** on 24 of the scripts' pretend nodes, in three runs of 400 s. Four times a second, a random node stops for a Pareto time (from 30 ms, shape 1.3, at most 2 s).

| | stops over 0.5 s | the four mechanisms | one, with 5 s of memory | chosen |
|---|---|---|---|---|
| all the time | 125 | 53 | 14 | **0** |
| for 10 s in every 20 | 64 | 32 | 17 | **4** |

**Congestion,** on real processes: 030's 48 nodes on a narrow loopback for 30 s, and then a node frozen just after the pod was called calm. One run each, on a crowded machine.

| link | build | living nodes called absent, during it and after | the freeze is found after |
|---|---|---|---|
| 200 Mbit/s | the four mechanisms | 0 and 0 | 3.2 s |
| | now | 0 and 0 | **0.7 s** |
| 30 Mbit/s, 32 deep | the four mechanisms | 0 and 2 | 2.6 s |
| | now | 0 and 1 | **0.7 s** |

The script that had come to allow 3.1 s for that allows 0.7 s again. The verdicts after the narrowest link came some 10 s after it was widened. They probably fell on connections that TCP had backed off furthest, which by then stood out.

**The price.** Two hosts that pause make the next silence wait 1 s for 20 s, and not for 5 s. Six hosts whose heartbeats are each 0.15 s late make it 1.8 s, where it was 1.2 s.

**Wrong guesses.**

- That every wait for an answer should count. A wait for a paused node names two hosts, and hid the pause of the one that had asked. It now counts only if neither end missed a heartbeat.
- That congestion could begin at stalls of 0.5 s, and not 0.25 s. A narrow link was then called congested and calm six times in 30 s.

## The probation

There is one, with a cause. It is served while the node is heard and not complained of, and doubles with each relapse within half an hour. It runs from 1 s to 8 s for a node that was unreachable, and from 4 s to 512 s
for a slow one. A node that has kept its pages serves none, where it served 0.1 s, since its return restores protection.

## The timers

75b45f2 had 42 that decided a failure or a change of holder, in 13 files. Those of the detector are now all in `crates/cluster/src/timeouts.rs`, which asserts how they relate.

| now | was |
|---|---|
| `HEARTBEAT_INTERVAL`, `CONTROLLER_REVIEW_INTERVAL`, `HEARTBEAT_TIMEOUT`, `MIN_LATE_WAIT`, `DEAD_RETENTION`, `RETIRED_OWNER_RETENTION` | the same six |
| `PAUSE_THRESHOLD` | a node's threshold, a controller's, the distrust after a pause, and the silence before a probe |
| `ACK_TIMEOUT` | itself, and the interval between probes |
| `REPLACEMENT_TIMEOUT` | itself, the wait for a handover, and the wait for silence with no witness, which is now six of it |
| `MAX_REPLACEMENT_TIMEOUT` | the timeout under congestion |
| `DEPARTURE_TIMEOUT` | how long a silent node stays in the map, and how long a controller defers to another |
| `SLOWNESS_WINDOW` | the lifetime of a node's judgement, and the gap that a streak forgives |
| `LINK_HICCUP_MEMORY` | the windows of overload, of congestion and of jitter |
| `HOST_HICCUP_MEMORY` | the jitter's half-life, and how long a marginal suspect must last |
| `PROBATION_PERIOD` | three periods |
| `RELAPSE_MEMORY` | two |
| gone with early replacement ([100](100-the-plain-policy.md)) | its timeout, its watch for calm, and the timeout of an answer |

That is 16 for 33. The other nine belonged to a place's life cycle: seven waits of the planner, and the lifetimes of a dormant lane and of a replay log.
[Layers](093-layers.md) left two of those, `RESTART_TIMEOUT` and `GIVE_UP_TIMEOUT`, in the same file. So there are 18 in all.

## Partitions that stopped replacing anyone

Torture once failed to catch a planted read without a lease, in 285 faults. Its partitions lasted up to 1.8 s, and each left a hiccup, so after a few the detector waited longer than that and replaced almost nobody.
The bug could be caught only in the first seconds, and a machine that was crowded then missed it three times in three. We first blamed congestion that keeps itself alive, but a change that ended it promptly caught nothing more, and was dropped.
Half of the partitions now outlast the detector's 3 s.
