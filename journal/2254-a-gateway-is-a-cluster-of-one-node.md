# 2254 A gateway is a cluster of one node

Subject: clients. State: current.

A gateway answers `CLUSTER SLOTS` and its kin with its own address, so that a cluster client with no hook for tickets gets the gateway's.

**Problem.** Valkey GLIDE has no place to add a ticket, and an application that is written for its cluster client cannot use a server that refuses `CLUSTER`.

**Options.** A flag would have left plain clients as they were, but then one gateway could not serve both. To answer always changes the libraries that probe: valkey-go and StackExchange.Redis take any answer as a reason to enter cluster mode, in which they refuse an `MGET` on several slots. That is by reading for the latter.

**Choice.** The gateway always answers, but for those libraries, which name themselves first and work with a single server either way. `INFO` and `HELLO` still say `standalone`. None of the cluster clients that were tried looks at that: redis-py, go-redis, ioredis, node-redis, Jedis, Lettuce, redis-rs and GLIDE.

The address is the one that the client has reached, or `--announce`. The node's name is a hash of that address, so gateways behind one balancer are one node.

**Left.** `SSUBSCRIBE` and client-side caching are still refused.
