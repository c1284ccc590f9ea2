# 1307 A gateway divides no transaction by default

Subject: clients. State: current. Replaces: 1092.

A transaction on several slots gets `CROSSSLOT` unless `--divide` says otherwise.

[1092](1092-a-gateway-divides-only-what-caches-send.md) divided the transactions that only set and delete keys, since Django's `set_many` is one. But so is `MULTI`, `SET` of one player's items, `SET` of another's, `EXEC`. A reader could see half of that trade, and a failure could leave half. The gateway cannot tell the two apart, and a review of the promises (by a model) counted that as a wrong answer.

The default is now `--divide commands`: `MGET`, `MSET`, `DEL` and their kin, as in other proxies. `--divide cache` is the former default.

**Cost.** Django's `set_many` fails with `CROSSSLOT` until its gateway has that flag. The error names it.

**Test.** `a_gateway_answers_as_a_single_redis_does`.
