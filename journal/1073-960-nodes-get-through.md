# 1073 960 nodes get through a surge, a death and restarts

Subject: machines. State: current. Replaces: 970.

Kestrel's layout now gets through all three on one machine, and what had stopped the restarts was a storm of handshakes with each restarted node's successor.

## The setting

240 servers of four nodes each had a network namespace, 2,000 keys and a link of 8 Mbit/s. They shared 25 cores of a virtual machine. Three controllers shared three more with etcd, and four loaders had one each.
1x is 13,000 requests a second, a 400th of Kestrel's. 8x about fills the busiest links, so the surge of 16x is twice capacity. The servers' cores were 95% busy then too.

```sh
measure drill-here --hosts 240 --loaders 4 --controller-cores 3 --link-mbit 8 --records DIR -- --memory 1GiB --keys 2000 \
    --rate 54 --zipf 0.7 --channels 2 --steps 1x8s,8x6s,16x10s,1x5s,1x5s --faults death:3@60s,roll:3@60s
```

That is the suite `scale`, whose goals are unchanged. [Before](970-drills-and-960-nodes-on-one-machine.md), it had links of 20 Mbit/s, which the surge did not overload, two loaders, and two cores for the controllers.

## Every run

The first six were parts of that drill. None that finished gave a wrong answer or lost a key.

|build|run|outcome|
|---|---|---|
|9f517f96, two loaders|a surge|Goodput fell to a quarter, and 12% of answers were good 5 s after it. A quarter of the cores' time was stolen.|
|the same, at 20 Mbit/s|ten restarts at once|Protected after 33 s, with 98.7% good.|
|the same, at 8|a death|[The formation misjudged 210 nodes](1071-maps-on-a-full-link.md), and the run was ended.|
|[smaller maps](1071-maps-on-a-full-link.md), [fewer leases](1070-what-a-quiet-node-costs.md)|a surge|It held, and all were good after it. One probation.|
|the same|a death and restarts|Ended with every core busy. A third of their time was stolen.|
|the same, at 4 Mbit/s|a surge|91% good after it, and four hosts misjudged.|
|[a paced census](1072-opening-the-mesh-slowly.md), fewer roll calls|all, and then the faults alone|96.6% and 83% good in the restarts. One probation in each, while loading.|
|later rebuilds, less work for each map|all|**It collapsed in the first ten restarts**, and had not recovered after 80 s.|
|the same|all|It got through. One node was called silent for under a second, 8 s after the surge.|
|a backoff for successors|all, twice|Below.|

||first run|second run|goal|
|---|---|---|---|
|good reads and writes in the surge, over those at 8x|1.17, 1.21|1.18, 1.16|0.8|
|good from 5 s after it|100%|100%|99%|
|a silent death: good, and protected after|99.6%, 16 s|99.5%, 18 s|99%, 60 s|
|three rounds of ten restarts: good, and protected after|99.8%, 44 s|99.7%, 42 s|99%|
|wrong answers, of 3.1 million|0|0|0|
|living hosts misjudged|0|**1**|0|

The second run's miss came before the traffic. While the keys were loaded flat out, a host was put on probation for losing packets. [Ten real servers](1074-ten-servers-at-kestrels-rate.md) then showed the same verdict, and it was changed. These runs were not repeated after that.
Some keys waited for 9 to 10 s after the death, and 7 to 8 s in the restarts. Why is not known.

## What the restarts showed

- **Every peer of a restarted node dialled its address five times a second**, until the map dropped it. A closed port makes that cheap. But the successor was listening, and only a whole handshake showed that it was another node.
  By arithmetic that is 19,000 handshakes a second, and five times the restarted hosts' links. It kept those nodes from joining, and so kept the map from dropping their predecessors. The wait is now 2 s, and doubles.
- **Rebuilds began 0.25 s after a planned stop**, and filled the links before the node could join. In a cluster of several pods, or a congested pod, they now wait 5 s more. A server that is stopped for good is rebuilt that much later, and a second failure ends the wait.
- **Each notice of an epoch compared every withheld revocation with every heir in the cluster.** That was 24% of all nodes' time in a restart of two servers of 36, and is now 0.6%.
- Every node worked out its limits on memory for every version. If none of its own stripes has changed, in a cluster of several pods, that now waits up to 2 s.

The wrong guess was that the last three were the cause. They took good answers from 96.6% to 99.8% in one run, and the next collapsed. The handshakes had been in the profile all along, spread over a dozen small symbols.
