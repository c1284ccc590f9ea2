# 4030 Two late writes that leave no trace

Subject: clients. Kind: bug. State: current.

k4 and k5 have no fix that leaves healthy clients alone. A ticket cures both.

The rule is that [in calm no guard drops, delays or refuses a request](2150-a-guard-needs-a-fault.md). Each bug has a twin with no fault, in which the server sees the same until it must decide.

## k4: an outage of under a second

A write is lost for 0.9 s. Its client closes and writes again, and its kernel then sends the old write once more, and the close only once that is acknowledged.

The twin is a client that is idle for 0.9 s, writes a key that another has just written, and closes. The node gets one packet of data in both, and the close follows in both.

|evidence|why it fails|
|---|---|
|Keepalives|Linux sends none within a second of the last packet.|
|Copies of the request|The earlier ones were lost. [1902](1902-copies-of-a-request-show-its-delay.md) uses them where they were only held up.|
|TCP's timestamps|A packet that is sent again gets a new one.|
|Hold each write that follows a silence, to see whether a close comes|Built in 0.3.0. It cost healthy writes 5 ms, and dropped 23 of 600 ([2150](2150-a-guard-needs-a-fault.md)).|
|Probe idle clients with urgent bytes, faster than keepalives|A byte becomes ordinary data if the next is sent before the client has read up to it, so healthy clients would get stray bytes. And a shorter outage remains for any period.|

## k5: the next write is faster than the close

A gateway holds a client's write. The client closes, and its next write reaches the key's node by another path, before the gateway's claim.

The twin is a stranger's write to that key, just before the client closes. The node sees a write and then a claim in both, and the gateway's times of the two differ by less than a round trip.

|option|what it does to the twin|
|---|---|
|Claim the keys before any hangup.|The stranger waits for the whole long request. One shared connection would hold thousands of keys ([2151](2151-writes-behind-a-lock-run-in-order.md)).|
|Have the node ask the gateway whether the client is still there.|The stranger waits a round trip, and every waiting client needs a link to each of its keys' nodes.|
|Drop a left write whose key was written just before its claim.|A client that writes a busy counter and closes loses its write.|

These were judged by reasoning, and not built. What could be narrowed has been: claims are now made [at every hangup](4020-one-rule-at-every-hangup.md), and a new connection to the same gateway waits for them.

**Tests.** `known_bug_a_write_that_a_short_outage_has_held_up_undoes_a_later_one` and `known_bug_a_write_that_is_left_at_a_gateway_is_overtaken_just_after_its_close`.
