# 5122 The packages in deep pipelines

Subject: clients. State: open.

asyncio and the Java packages are now within about twice the library's time. redis-py and ioredis take 2.4 to 2.5 times as long, and miss the aim.

These are seconds for 40,000 `SET`s of different keys through a gateway, as in [4402](4402-ioredis-and-lettuce-keep-a-queue-for-each-tag.md). Old and new took turns twice, on three shared cores with the servers. Each figure is the median of five runs, beside the library's in the same process.

|library|by itself|before|now|ratio before|ratio now|
|---|---|---|---|---|---|
|redis-py|0.62 to 0.68|2.15, 2.07|1.57, 1.46|3.2, 3.3|2.4, 2.4|
|asyncio|0.92 to 1.01|2.44, 1.96|1.61, 1.66|2.4, 2.1|1.8, 1.8|
|ioredis|0.48 to 0.57|1.55, 1.79|1.14, 1.24|2.9, 3.1|2.4, 2.5|
|Lettuce|0.31 to 0.39|0.90, 0.82|0.83, 0.56|2.3, 2.5|2.2, 1.8|
|Jedis|0.24 to 0.26|0.46, 0.57|0.44, 0.47|1.9, 2.2|1.7, 1.9|

## What the profiles showed

The changes of each language were measured only together.

- **Python** had no hot spot. Each call matched five patterns against its name, stored 27 fields, and passed its reply through `inspect.isawaitable` twice. Names are now looked up once, and a call stores only what differs from the defaults.
- **ioredis** spent 815 ms of a run on collecting garbage, and 220 ms on the hash tables behind its lists. Each call had two such tables and was in five more. The lists are now linked, and the collector takes 520 ms.
- **Java** decoded and matched each command's name about ten times. It is now decoded once.

## What stands in the way

- redis-py encodes words in Python, and a ticket makes five of three. The servers' work does not overlap the client's, since a stage is sent only once the one before it has ended.
- In ioredis every call and try of a pipeline is alive at once, so the collector copies them all. Taking a turn in parts of 4,096 would let them die young. That was not tried, since a fault in one part would hold up other callers.
