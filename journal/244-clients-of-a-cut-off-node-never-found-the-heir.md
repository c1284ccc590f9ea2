# 244 The clients of a node that was cut off never found its heirs

Subject: clients. Kind: bug. State: current.

It says `CLUSTERDOWN`, and hides its map.

**How it showed.** A node that reached its clients and nobody else was replaced, and answered `TRYAGAIN` for as long as that lasted. redis-py does not refresh its map after that error.

**Cause.** A node gave one error for every long wait, and went on showing its old map.

**Fix.** If k holders of a stripe are out of its reach, they may have gone on without it. A request that has been held in vain then gets `CLUSTERDOWN`.
If they are also more than m, the node refuses `CLUSTER SLOTS`, `SHARDS` and `NODES`, so that a client asks another. node-redis heeds only `MOVED`, so every other refusal on a connection then names one of those holders.
A node that knows itself to be away refuses `CLUSTER NODES`, since a list without `myself` stops Lettuce's refresh. None of this depends on controllers, since one may be cut off with it.

**Checked** with all ten programs of `clients/` at once, on eleven hosts in network namespaces. A node was cut off by dropped packets, by rejections, in each direction alone, together with a second node and a controller,
and from the controllers and four or seven of its peers. Each time every program read and wrote all its keys again within 6 s, with nine errors at most.

**Cost.** `CLUSTERDOWN` no longer implies a halt, nor `MOVED` an owner.

**Tests.** `a_node_that_is_cut_off_sends_its_clients_to_look_elsewhere`, and `carries_on_when_a_node_is_cut_off_and_comes_back` for each stock client.
