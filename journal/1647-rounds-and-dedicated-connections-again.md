# 1647 Rounds and dedicated connections, again

Subject: clients. Kind: bug. State: open.

Two known issues were looked at afresh, and each new remedy would cost more than its bug.

## A round of `KEYS` or `FLUSHALL`

[215](215-a-flush-or-a-scan-missed-a-lane-that-moved.md) and [475](475-redis-py-hid-the-warning-of-a-move.md) have built and dropped a fix for two of the three cases, and show that no rule is complete. Neither ran Valkey. These are single runs of Valkey 9.1, with three masters, their replicas and 1,000 keys.

|between two masters of a round|Valkey Cluster|Stripewell|
|---|---|---|
|Slots move to one that has answered.|It missed 19 keys, and the flush left them, with no error.|An error, but for 215's two cases.|
|The last master of redis-py's round dies.|All 1,000 keys.|It misses that master's keys.|

So only the third case is worse here. In Valkey the slots go to a new address, which redis-py then asks. Here they go to masters that it has asked already.

A node could list the dead master with no slots, for a client that has lately swept. redis-py would try it again, and fail. But it refreshes its map at each try, so the entry would have to stay for seconds. Meanwhile its `SCRIPT LOAD` would fail too, just when the heirs need it. That was not built. The case has its test back: `known_bug_redis_py_misses_the_keys_of_the_last_master_if_that_dies_during_its_round`.

## valkey-go's `Dedicated`

[1379](1379-the-recorded-check-at-a-gateway.md) has two rejected remedies. A third is to take the library's own pings for proof that a connection is recent, since it sends the next only after the last one's reply. But a program's pings look the same, and on a multiplexed connection they wait for nothing. Two of them in a stream that was held up would let the late writes behind them undo saved ones. An error that is true is better than that.
