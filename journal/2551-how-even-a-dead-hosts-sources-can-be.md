# 2551 How even a dead host's sources can be

Subject: rebuilding. State: current.

A new pod's groups are shuffled until their hosts overlap about as little as they can, which at 24 hosts still leaves the busiest source with 1.5 times the mean.

**Problem.** In a pod of 24 servers with four nodes each, 27 of the 92 survivors sent nearly all of a dead server's bytes. Eight hosts had two sources each, four had none, and the busiest sent 1.8 times the mean. That was taken for a flaw of the greedy placement.

## The bound

Most of it is not. With groups ([128](128-parity-nodes.md)), a dead server's four nodes have 28 partners, whatever the placement. What can be chosen is which hosts those are on.

The pod has 12 groups, so 66 pairs of groups. Each of the 24 hosts is in four groups, which makes 144 meetings of two groups on a host. At best, 54 pairs of groups then meet on two hosts and 12 on three, so that 90 pairs of hosts share two groups. **A host has 7.5 such neighbours on average, in the best placement there is.**

A lane is read from six of its seven partners, so each of the four groups can spare one node's worth. The doubled hosts then send (15 − 4) / 7.5 = 1.47 nodes' worth each, where the mean is 1.04. Some host has eight doubled neighbours, which makes it 1.5, or 37.5% of the dead server's bytes.

## What was built

Roles were given out greedily, in the best of 24 orders. A search now follows for a new pod: it exchanges two nodes of one kind between their groups, and keeps each exchange that does no harm. An existing pod is left alone, since each exchange would move two nodes' lanes.

The table has the share of a dead server's bytes that its busiest source host sends, for the server whose loss is worst. It assumes that each lane is read from its six least busy partners. It follows from the maps: `cargo test -p stripewell-controller wider_pods -- --ignored --show-output`.

|hosts in the pod|mean|greedy|with the search|the same in four or eight racks: greedy, search|
|---|---|---|---|---|
|24|26%|41%|38–39%|42–44%, 39–41%|
|32|19%|36%|30–32%|39–40%, 34–37%|
|40|15%|38%|25–26%|34–37%, 26–30%|
|48|13%|32%|24–25%|34–36%, 25%|

The search also ends the triples: no host of these pods is in three of another's groups. A rebuild that does not choose its sources gets 50% at every width up to 40, where it got 51% to 58% on average. **So the choice of sources is worth more than the placement**: 50% against 38%.

The first cost function counted a host in three groups as three doubles. The search then made such hosts in order to remove doubles, and a test of the busiest source failed. They now count as eight.

The search at first ran in pods of any width. A pod that formed with nine hosts and then grew had 4.2 ranges of slots for each master at one step, where four are promised. Pods of under 2(k+m) hosts now keep their greedy groups, since every host is a source there anyway. That bound on ranges evidently depends on the first layout, and was not tried on others.

## What would be even

|option|busiest over mean|verdict|
|---|---|---|
|Groups, with the search.|1.5|Built.|
|Put each node in two groups.|about 1.15, by the same count|A data node would have four peers and a parity node twelve. The ring had 7.8, and cost 19% to 50% more CPU for every request. That is too much for 2.5 s of a rare rebuild.|
|Give a data node the same two parities, and other companions.|1.5|There are none: two parity nodes serve exactly six data nodes.|

## Wider pods

These are modelled for a server of 35 GB, on links of 10 Gbit/s. Data is lost if two more hosts of a fatal triple fail within a rebuild, so the risk goes as a host's number of such triples times the square of the time.

|hosts in the pod|seconds, as the busiest source allows|fatal triples for each host|risk|connections of a node|
|---|---|---|---|---|
|24|10.9|82|1|92|
|32|8.7|84|0.65|124|
|40|7.2|84|0.45|156|
|48|6.9|84|0.41|188|

**We had expected a wider pod to raise the risk.** It does not: a host shares stripes only with its own groups, so it has at most 84 fatal triples at any width. A dead host's lanes are spread over the pod until it is replaced, and that raises the number to about 200, again at any width.
Beyond 40 hosts nothing is gained, since each source node must send six sevenths of itself, which takes 6 s.

**Pods stay at 24 for now.** Forty would rebuild a third sooner at half the risk, on paper. But a rebuild is still limited by its CPU rather than by the links, so that gain could not be shown. Each node would keep two thirds more connections, and one congested pod would be a sixth of Kestrel's fleet in place of a tenth.
And a pod of over 128 nodes gets only one order of roles, which in racks leaves some host with no parity node and a third more requests. That needs mending first.
