# 3750 The survey in the crowd's count

Subject: speed. State: current.

The survey of keys no longer allocates for each key that it samples. That takes back nine tenths of a rise in the crowd's allocations, and three tenths of the rise in its instructions.

**Problem.** Between 85a6a371 and b1045864 the pinned count for 4,000 clients rose from 15,089 to 16,969 instructions a request, and from 2.02 to 3.53 allocations. It was pinned with no cause. The guess was new work for each connection, since no other case had risen so much.

**Cause.** The guess was wrong. Callgrind gave 1,378 of the 1,880 instructions to `KeySurveyor::tick`, which samples keys for `stripewell top`. It runs by the clock, and this case pauses for 4.4 s among its 8,000 requests.
Each sampled key took four allocations: its name, a copy to cut prefixes from, the list of prefixes, and the prefix. Another 285 instructions are in every case that is one deep, even a `GET`. Those and the last 200 were not traced.

So the count overstates the rise. The survey took 2.7 million instructions a second, whatever the load. That is 500 for each request at Kestrel's rate, and about 50 on a saturated node.

|option|verdict|
|---|---|
|Sample fewer keys, or only after `top` has been run|The report would be rougher or late, to save under a thousandth of a core.|
|Leave the clock's work out of the count|The case exists to show such work.|
|**Keep the names in one buffer, and cut prefixes on the stack**|Chosen. The report is the same.|

|for one request, 1 deep|85a6a371|before|after|
|---|---|---|---|
|the survey's instructions|none|1,378|817|
|all the owner's instructions|15,089|16,961|16,500|
|allocations|2.02|3.53|2.20|

*After* also has the other changes up to d183ecb4, which added 100 instructions. Two thirds of what the survey still takes is to read and verify its keys' pages. The gain is too small to time.

## HSET of an inventory

It was not changed. The codec has 42% of its 48,900 instructions on three nodes, but [2751](2751-editing-a-compressed-value.md) found only 0.32 of Valkey's rate with compression off. So no change to the codec can reach 0.4, and the rest is the path of every write.
