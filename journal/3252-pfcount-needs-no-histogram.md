# 3252 PFCOUNT needs no histogram

Subject: speed. State: current.

A dense HyperLogLog is counted with one look-up for each two registers, and gives the same number to the bit.

**Problem.** `PFCOUNT` had 0.09 of Valkey's rate. The guess in [2753](2753-every-family-of-commands.md) was that it verifies twelve pages to read a cached count. In fact there is no cached count: here `PFCOUNT` is a read, and stores nothing. The histogram took 53% of the time, and the pages 15%.

|option|verdict|
|---|---|
|Store the count, as Redis does|Every `PFCOUNT` after a change would be a write that waits for two parities, and fails when writes do.|
|Have `PFADD` store it|Each change would pay for a count, and the string would differ from Redis's.|
|Remember counts by a hash of the registers|State, and an answer that rests on no collision.|
|**Sum the terms directly**|Chosen.|

The estimator needs only how many registers are zero, and the sum of two to the minus each other's value. While no value is over 31 that sum has 45 bits, so it is exact in any order, as an integer too. Greater values take the histogram.

Valkey's figure is of its cached count, so the ratio stays low: twelve pages must still be verified. [3254](3254-the-profile-guided-build-timed.md) has the times.
