# 782 Nodes are weighed by their memory

Subject: map. State: current.

A node's load is its slots over its room for lanes, so a server with smaller nodes adds to a cluster's capacity.

**Problem.** Placement gave every node the same number of slots, and the first full node refuses writes. `stripewell server` runs a node for every four cores, so a server with the same memory and twice the cores has nodes of half the size.
An audit added one such server to ten hosts of 320 MiB. They then took 256,000 keys, where they had taken 374,000.

|option|verdict|
|---|---|
|Refuse a smaller node, or warn of it.|Fleets are bought over years, and operators would have to waste the memory of their larger servers.|
|Balance by the bytes that nodes report.|Those change, so lanes would move to and fro. Slots were chosen for that reason.|
|**Divide each node's slots by its size.**|Built. The size is in the map already, and equal nodes are placed as before.|

On real processes, the audit's cluster now goes from 374,000 keys to 418,000.

Sizes also set each pod's share of the stripes, each group's share, and the room that a node keeps for the lanes of lost hosts.

**What that alone gained, and what it missed.** Cells are the capacity after one server has joined hosts with nodes of 14 GiB, over the capacity before. They come from the real controller with scripted nodes.

|hosts × nodes|the new server|weights alone|and the rule below|perfectly even|
|---|---|---|---|---|
|10 × 1|2 × 7 GiB|1.090|1.090|1.102|
|16 × 1|2 × 7 GiB|1.001|1.036|1.067|
|10 × 4|8 × 7 GiB|1.036|1.076|1.108|
|10 × 4|4 × 7 GiB|**0.995**|1.028|1.057|
|24 × 4|8 × 7 GiB|**0.982**|1.018|1.044|
|24 × 4|4 × 7 GiB|**0.957**|1.000|1.023|

I had expected the weights to be enough. But in a wide pod a lane goes home to its group as long as the node stays within 7% of the mean, and a small node has more lanes to go home to it than it can ever hold.
So it always ended 7% above the mean, which is more than a 25th server adds. Now a node that is smaller than others of its group takes lanes only up to the mean. A cluster that forms with a third of its servers at half size can use 97% of its memory, up from 93%.

**Cost.** The lanes that a small node cannot hold lie elsewhere in the pod, so their holders have more peers. Groups of like nodes would avoid that, once there are eight such servers in a pod. That is not built.

**`status`** names the node that is nearest to refusing writes, and how full it is.

**Tests.** `a_server_with_smaller_or_larger_nodes_never_lowers_the_capacity`, `a_cluster_of_unequal_servers_forms_with_all_about_equally_full`.
