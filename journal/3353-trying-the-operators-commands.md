# 3353 Trying the operator's commands and settings

Subject: operating. State: current.

`CLIENT LIST`, `CLIENT KILL`, `MONITOR`, the latencies and the settings of eviction were tried on eight real nodes, apart from their own tests. No bug was found.

|tried|result|
|---|---|
|Twenty malformed filters and settings|Each got a clear error, or matched nobody. A `CONFIG SET` with one bad pair changed nothing.|
|`MONITOR`, raw and through redis-py, beside `AUTH`, `HELLO`, `MULTI`, a script and binary values|Passwords were hidden, and each command was shown once.|
|`timeout 2` beside a `BLPOP` of 5 s, a script of 4 s, a pause of 4 s, a subscriber and a client that sends 4 bytes at a time|None was closed. Idle clients in `MULTI` or with a watch were.|
|Prefixes that are empty, have a `*` or a comma, are not UTF-8, or take 100 KB|Each was refused, and the old prefixes stayed. A mistake therefore never widens a policy.|
|A node that is killed and started again|It had the policy and the prefixes.|

Two things may surprise. A client with 60 MB of replies due shows an `omem` of 277 KiB, since its node stops running its requests. And `LATENCY LATEST` is unknown.
