# 5058 One short way for every refusal

Subject: overload. Kind: bug. State: current.

Nodes and gateways find what they can refuse with one function, which knows tickets, scripts, several keys and whole transactions.

**Found by** stress8-3 and k125.

**How it showed.** At 4.5 times its capacity, a node served no request that had a ticket. A gateway refused no transaction, and none with a ticket, so a surge still stood 8 s after its end.

**Cause.** Each had its own list of what it refused cheaply. The node's took `ONCE` for an unknown command, and knew only commands on one key. The gateway's spared all that it thought might be a repeat. But a refusal of a ticket says nothing of its other tries, and never has.

**Fix.** `Refusable` takes a request that uses keys, or all from `MULTI` to `EXEC`. A write with no ticket, of a library that sends writes again, is refused this way too unless some repeat is expected.

**What still goes the general way at a node.** Requests on a gateway's link, which has only one wave of each client. Connections that track keys, subscribe or have their replies off. Transactions behind a `WATCH`, and those with no ticket of go-redis, redis-py and Jedis, whose fingerprints need the queue.

**Cost.** An application behind a gateway can now get `OVERLOADED` for a transaction or through a package, as it does at a node.

**Tests.** `every_kind_of_request_for_keys_takes_the_short_way` and `a_gateway_refuses_every_kind_of_request_that_outruns_a_node`.
