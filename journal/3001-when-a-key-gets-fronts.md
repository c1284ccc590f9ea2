# 3001 When a key gets fronts

Subject: overload. State: current.

A key gets fronts once eight connections or more make it a third of its node's requests, at a load of 20,000 short reads a second.

## The problem

A crowd that outruns a link by 60% adds 0.6 ms of queue in every millisecond. So each 10 ms that detection takes is felt, and the count that [names hot keys](911-finding-a-hot-key.md) takes 3 s.

|option|verdict|
|---|---|
|Wait until the node is behind, as [the line](2651-a-line-for-the-hot-key.md) does.|A full link leaves the thread idle, and the queue is then in the kernel. It also waits for harm.|
|Wait until the links count as full.|That goes by the peers' delays, and takes several ticks.|
|Count each slot in each tick.|100 ms, and a hash tag with many keys would get fronts that can share nothing.|
|**Judge the last 32 samples of the existing sampler.**|Chosen. That is about 1,000 requests, or 50 ms at the threshold, and less above it. It costs nothing between samples.|

A read counts once more for each 4 KiB of its reply, so the threshold is a third of a core or 80 MB/s. A node does not know its link's speed, and fronts cost little, so this errs early. I chose it knowing the check with a link of 100 Mbit/s, whose key crosses it by a quarter.

The share and the connections keep benchmarks and bulk readers where they are. A Zipf law's first key on a small cluster can have 25,000 pipelined reads a second, and a front would only add a hop to those.

## How many

A saturated owner cannot see how large its crowd is. So it begins with 8 fronts, which report their load in each tick. Every half second the number is raised to the power of two that gives each front under the threshold, up to 128. It never falls, since each change moves clients. All go after 10 s under a quarter of the threshold.
