# 1092 A gateway divides only what caches send

Subject: clients. State: current.

A transaction on several slots is refused unless it only reads, or only sets, expires and deletes keys.

[1005](1005-a-gateway.md) divided every transaction that followed no `WATCH`. A client of one server takes `MULTI`, `DECRBY a`, `INCRBY b`, `EXEC` to be all or nothing. Through the gateway a reader could see half of it, and a failure could leave half, with no sign in a calm test.

| option | |
|---|---|
| Commit in two phases. | It needs locks and intents in the lanes that outlive a takeover, and a gateway that dies would leave keys locked. Every `GET` would have to look for an intent. |
| Refuse everything on several slots. | Django's `set_many` is `MULTI`, `MSET`, an `EXPIRE` for each key, and `EXEC`. django-redis wraps `SET`s or `DEL`s in the same way. Both would fail. |
| Divide only what those send. | Chosen. |

Such a transaction leaves its keys the same whatever they held, so after `UNCERTAIN` the client can send it again. A condition such as `NX`, or a read beside a write, is a sign that the client decides something by the outcome, and is refused.

`--divide transactions` gives the former behaviour, for applications that use redis-py's default pipelines only to batch. It is off because the gateway cannot tell those from a transfer.
