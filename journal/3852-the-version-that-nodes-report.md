# 3852 Nodes report version 7.4

Subject: clients. State: current.

redis-py and Jedis start their caches only from Redis 7.4 on, so that is the version in `HELLO` and `INFO`.

|option|verdict|
|---|---|
|Stay at 7.0.15.|Two of the most used libraries refuse to cache, though tracking works.|
|7.2, as Valkey says.|They still refuse.|
|**7.4.0**|Chosen. What a library may send from 7.2 and 7.4 on is mostly there: `CLIENT SETINFO`, `CLIENT NO-TOUCH`, `CLUSTER MYSHARDID`, and the expiry of fields. A trial of such requests found `HSCAN NOVALUES` missing, and it was added.|
|8|Libraries would take JSON, search and vectors to be there.|

A test now reads through each of the two caches while another client writes and a node dies.
