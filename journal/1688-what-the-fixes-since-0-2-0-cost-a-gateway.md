# 1688 What the fixes since 0.2.0 cost a gateway

Subject: speed. State: current.

A pipelined script takes 29% more of a gateway's CPU time, and the cost to plain requests is within the noise.

Release builds of 7abd5243 and 95bc95c4 ran in turn on a quiet machine with 32 cores of an AMD EPYC, three times each. `up --nodes 8 --code 4+2` had 16 cores, `gateway --threads 2` four, and `redis-benchmark -c 50 -r 100000` four more. Keys were uniform, and values had 100 B. The script was one `INCR`. Its counters added up in every run, and the other answers were not checked.

|µs of the gateway's CPU time for a request|0.2.0|with the fixes|change of the median|
|---|---|---|---|
|`SET`|32.2, 30.6, 28.3|29.0, 32.5, 29.4|-4%|
|`GET`|30.9, 30.1, 24.7|28.4, 28.4, 30.0|-6%|
|`EVAL`|27.7, 33.0, 25.3|30.9, 31.3, 33.0|+13%|
|`SET`, 16 deep|2.95, 2.99, 2.79|2.92, 3.24, 2.96|0%|
|`GET`, 16 deep|3.05, 3.10, 2.54|2.86, 2.94, 2.86|-6%|
|`EVAL`, 16 deep|3.68, 3.80, 3.61|4.73, 4.60, 5.61|**+29%**|

One build's runs differ by up to 30%, so only the last row shows a change. Its rate fell from 364, 338 and 365 thousand a second to 284, 296 and 239. By reading, the cause is the `STAMP` that goes before each script ([1344](1344-a-clients-messages-came-from-several-nodes.md)).

`redis-benchmark` names no library, so it does not pay for the guard against repeats. Watches and messages were not measured.
