# Runs on separate machines: decisions

<!-- generated -->

- [021 What separate machines showed that loopback had not](../021-separate-machines.md). 12 machines, and what loopback had hidden. *Replaced in part by [038](../038-more-than-one-pod.md) and [052](../052-240-machines-and-large-nodes.md).*
- [038 More than one pod, and what a falling throughput means](../038-more-than-one-pod.md). 48 and 96 machines: the tunnels limit throughput, for Redis too. *Replaced in part by [052](../052-240-machines-and-large-nodes.md).*
- [052 240 machines, and nodes of a real size](../052-240-machines-and-large-nodes.md). Kestrel's whole load on 240 machines, with living nodes replaced, and slow rebuilds at 20 GiB.
- [056 Large nodes on separate machines: coming back, and a death](../056-large-nodes-on-separate-machines.md). At 20 GiB a node, a pause or a restart heals in seconds.
- [057 Slow nodes and restarts on separate machines](../057-slow-nodes-on-separate-machines.md). Restarts and slow nodes at 10 GiB a node, and a needless probation.
- [970 Drills, and 960 nodes on one machine](../970-drills-and-960-nodes-on-one-machine.md). Kestrel's layout forms on one machine, and gave no wrong answer in the two runs that finished, but no single run has got through a surge, a death and a rolling restart. *Replaced by [1073](../1073-960-nodes-get-through.md).*
- [972 Ten real hosts again](../972-ten-real-hosts-again.md). On separate machines a pause or a death keeps keys waiting for under a second, but a rebuild is no gentler than in 0.1.0, and living nodes are still put on probation. *Open.*
- [1073 960 nodes get through a surge, a death and restarts](../1073-960-nodes-get-through.md). Kestrel's layout now gets through all three on one machine, and what had stopped the restarts was a storm of handshakes with each restarted node's successor.
- [1074 A surge on ten real servers](../1074-ten-servers-at-kestrels-rate.md). Ten servers hold Kestrel's rate through a pause and a death, and serve three times that rate in a surge, but little of the excess is refused, and once it took 17 s to drain. *Open.*
- [1075 Kestrel's layout on 240 machines, again](../1075-240-machines-again.md). 960 nodes answered 97% to 99% of Kestrel's load in time, served 8 million a second in a surge, and gave no wrong answer of 1.76 billion, but the highest rate with 99% good was three quarters of Kestrel's. *Open.*
- [2850 Where the time goes on 240 servers](../2850-where-the-time-goes.md). 263d1270 loads 452 GB into 240 servers in a minute, and then serves nothing at all: at a quarter of Kestrel's load, its nodes fill the network with searches for detours, and never stop. *Open.*
- [2852 Twelve servers, after the storm was mended](../2852-twelve-servers-again.md). The later build recovers from every overload, but each probation for lost packets causes one, and a rebuild under load still takes six times the limit. This run does not show that it is faster than 263d1270. *Open.*
- [3200 One pod beside Valkey](../3200-one-pod-beside-valkey.md). **The pod has not passed.** On these virtual machines 1% to 30% of plain TCP echoes took over 20 ms, so neither Stripewell nor Valkey came near 99.9%. No answer was wrong. A dead server of 12 GiB took 177 s in one run and 252 s in another, six to seven times what its bytes allow. [On one quiet machine](../3203-the-pod-on-a-quiet-machine.md), the pod is at about 99.9% in calm, and at 95% to 96% beside a host that stutters. *Open.*
- [3201 The event on separate machines](../3201-the-event-on-separate-machines.md). Eight gateways held the whole event, 2 million reads and 50,000 writes a second of one key, and the other players were no later than without it. Fronts held the reads, but not all the writes. No answer was stale. *Open.*
- [3202 Four thousand real nodes](../3202-four-thousand-real-nodes.md). Three controllers on etcd formed a cluster of 4,000 real nodes with TLS within 20 s, but it never became calm. So the silent host and the silent rack were not timed. *Open.*
- [3203 The pod on a quiet machine](../3203-the-pod-on-a-quiet-machine.md). With no tunnel and no stolen time, a pod at Kestrel's whole load answers about 99.9% of requests within 20 ms in calm. **Beside a sick host it misses that, as Valkey does**, because that host's own keys stay late. *Open.*
- [3651 A pod of 24 servers](../3651-a-pod-of-24-servers.md). **The pod has not passed, so 240 servers were not started.** No answer was wrong. A dead server of 12 GiB was rebuilt in 87 s, where the build before took 129 s, and two took about 155 s with either. Even at a quarter of Kestrel's load, 8% to 25% of requests took over 20 ms in calm. *Open.*
- [4850 One pod rebuilds under load](../4850-one-pod-rebuilds-under-load.md). **At half of Kestrel's load, one pod now rebuilds a dead server in 17 to 21 s, where 0.4.0 took 31 to 42, and the limit is 7.** Clients pay only a little less in all, and their slowest reads are slower. *Open.*
- [4851 Release 0.4.0 on 240 servers](../4851-release-0.4.0-on-240-servers.md). **b1045864 gave no wrong answer in 1.47 billion, and did not collapse. But it finished no rebuild while clients ran**, and 192 subscribers kept a storm going beside every fault. This is a single run, on virtual machines that are joined by tunnels, and whose processors differ by up to a factor of two. A real network would be faster in every figure. *Open.*
- [4852 The quiet machine after the fixes](../4852-the-quiet-machine-after-the-fixes.md). **Beside 0.4.0, a calm request takes up to 5% more CPU at a set rate, and perhaps a tenth more at the peak of busy cores. A quiet rebuild is a little shorter, and its reads are slower.** *Open.*
