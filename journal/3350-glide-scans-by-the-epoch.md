# 3350: GLIDE scans by the epoch, and two libraries check addresses

Subject: clients. State: current.

## GLIDE's scan

Valkey GLIDE's scan of a cluster failed for 15 s after a failover. Each node warns each connection once that slots have
moved, and GLIDE ends the scan at the first `ERR`.

The warning is for clients that go from master to master and trust the sum. GLIDE does not. It keeps a bit for each slot,
reads `cluster_my_epoch` before and after a node, refreshes its map, and credits the node with its slots only if the epoch
is the same. So it needs a true epoch, and no warning. Ours was the map's version, which changes with every step of a
rebuild anywhere: without the warning, GLIDE would have gone over one node for as long as the cluster was busy.

`cluster_my_epoch` is now the version that last changed this node's own slots. A GLIDE connection that has read it gets no
warning from `SCAN`. One that sends `SCAN` by hand has not read it, and is warned as before.

One gap is left: the node has lost a slot before the scan, and the nodes that GLIDE asks for the map have yet to hear.

|for a second after its own move, the node|result, in scans of 20,000 keys through kills and pauses|
|---|---|
|answers `CLUSTERDOWN`, after which GLIDE tries again|No key missed, but 4 of 25 scans timed out at 3 s. GLIDE tries again within one call, and lanes come home in several steps.|
|reports an epoch that rises every millisecond (kept)|GLIDE goes over the node again, in calls that each return at once. The price is duplicates, which its scan allows.|

The first rising epoch counted microseconds, and so passed 64 bits, since versions begin at the Unix time. GLIDE read it as
0 in silence, and 4 of 166 scans missed whole lanes. The check with one failover passed; only scans in a loop through faults
showed it. That also shows that the epoch is what protects the scan.

Lost slots gave `CLUSTERDOWN`, which had GLIDE try for ever. It now gets `ERR` for those.

## The guide's certificate

With `DNS:*.cache.example` alone, on eight nodes with names in a hosts file:

|client|names only|names and addresses|
|---|---|---|
|ioredis 6.2|hangs|works|
|ioredis, with a `dnsLookup` that returns the name|works|works|
|Redisson 3.52 and 4.9, three seeds|no name matches the address|works|
|Redisson, one seed|works||

A wrong guess: one seed name with three addresses. Redisson tries only the first, so it cannot start while that is down.
The guide's certificate now lists addresses, and the ioredis package sets `dnsLookup`. Redisson's locks send `INFO`, which
`-@dangerous` forbids, so the example has a user with `+info`.

With the kept design, 82 scans ran through 24 kills and pauses. None missed a key or timed out. One failed in GLIDE itself, for want of a connection to the dead node.
