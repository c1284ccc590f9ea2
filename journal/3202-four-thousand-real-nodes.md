# 3202 Four thousand real nodes

Subject: machines. State: open.

Three controllers on etcd formed a cluster of 4,000 real nodes with TLS within 20 s, but it never became calm. So the silent host and the silent rack were not timed.

## The question

Phantoms have shown what a controller costs at 4,000 nodes, but they have no peers, no TLS and no etcd, and 400 real nodes fill three cores.
Do three controllers on etcd keep up with 4,000 real nodes and TLS, in calm, and when a host or a rack falls silent?

## The setting

A thousand times `stripewell server --nodes 4`, each with its own `--host`, in racks of 20, with no data and no clients. They made 42 pods and 2,730 stripes. Each controller had a virtual machine of 6 cores, and the nodes shared machines of 5 or 6.
About a quarter of all machines lost 20% to 60% of their time. The builds had no LTO. Each try lasted one to three minutes.

## The tries

|nodes, and their machines|build|the nodes' machines|a controller: cores, packets a second in, peak MB|outcome|
|---|---|---|---|---|
|4,000 on 25, pods spread over all|9dfa7c45|85% busy, tunnels full|0.97, 24k, 159|Stalls of 0.2 to 0.5 s, and 2,000 dials a second on each machine|
|4,000 on 25, one or two whole pods on each|4b7862fa's controller|full with two pods, a third with one|1.1, 25k, 172|The same stalls|
|4,000 on 42, one pod on each|the same|60% to 95% busy|1.1, 22k, 166|The same stalls|
|2,016 on 21|the same|35% to 95% busy|1.0, 29k, 135|313 nodes called silent, and 108 stripes halted|
|4,000 on 42|518420c1's controller|35% to 95% busy|1.1, 30k, 416|1,076 nodes called silent, and stalls of up to 0.7 s|

At 4,000 nodes, `stripewell status` never got an answer within its 2 s.

## What it shows

- **A late heartbeat cost a pass over every node that had a suspect.** That was over half of a controller's time, and it fed itself, since a slow controller finds every node late. 518420c1 mends it: the function fell from 30% to 0.7%. The profile is now flat, with the decoding of heartbeats and maps at its head.
- **etcd's replies waited behind that loop**, so the controllers said that the store did not answer while etcd was idle. The same commit gives the store a thread.
- **Troubled nodes do not rest**, so [sentries](3052-a-sentry-for-each-host.md) save nothing when it matters. 2,016 nodes sent a controller more packets than 4,000 calm ones should.
- **A search for relays looks at every member of the cluster** in each round, to find those of its own pod. That headed the profile of starved nodes, with 7%.
- **Trouble in some pods costs all the others.** When the 18 most strained pods were frozen for good, the other 24 went from about 3 cores each to 5 for the next 40 s. Each node goes over the whole map at each change.

## What is the rig's

A real pod has 24 machines, and here it had one, so a robbed machine starved a whole pod at once. Its 96 nodes also open 4,560 standby connections in their first seconds, each with a TLS handshake.
So this does not show that a real cluster of that size would fail. It does show that the controllers have no slack when a quarter of the pods are in trouble.

**The wrong guess** was that an idle node's 0.5% of a core would let 160 of them share a machine. With TLS, in a cluster this large and never calm, a node took 2% to 5%.
The next try should have two or three machines for each pod, or grow the cluster a few pods at a time.
