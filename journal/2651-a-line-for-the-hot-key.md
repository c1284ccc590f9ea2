# 2651 A line for the hot key

Subject: overload. State: current.

A node that is behind reads each connection's first requests at once, and makes only those for its hot key wait.

## The problem

5,000 connections read one key 80,000 times a second, and 100 others used other keys of its slot. Only 2 to 3% of the others' requests were answered within 20 ms. Nothing was refused, or should have been: batching carried the load, in rounds of a quarter of a second.

## Options

|option|verdict|
|---|---|
|A fair queue of connections, by CPU and bytes|Each fan sent 16 requests a second, and each bystander 20. It cannot tell them apart.|
|A fair queue of slots|The bystanders may share the slot, by a hash tag.|
|Order the sockets by what each last asked for|It costs no extra read. But a pool's connection carries any key, and so a cold request would wait for its predecessor's sake. Not built.|
|Refuse the hot key sooner|A lone refusal costs as much as an answer, so the round is no shorter.|
|**Read first, and then queue**|Built. A connection in the line is not read again until its turn, so it costs one more read in each round.|

The vote that found a hot slot now also finds a hot key, from the hashes that the look-ahead has anyway. It runs only while turns leave work over. A line forms only once some request has been for another key, so a benchmark of one key never meets it.

The line gets as many connections into a turn as keep that under 1 ms. A fixed least number would starve it beside long turns, and one that grows with their length would feed on itself. So two turns in 32 go without the line, and it may double their length.

## Measured

The node had one core, and the bystanders' generator shared one with seven other nodes. Cells are the bystanders' share within 20 ms, their read p99, and the hot reads a second. These are the three runs in which the host was quiet.

|offered|nothing|80,000|200,000|
|---|---|---|---|
|without the line|99.8%; 11 ms|2.7%; 223 ms; 78,000|7.0%; 265 ms; 154,000|
|with it|98.6%; 18 ms|99.45%; 14 ms; 79,000|98.2%; 26 ms; 148,000|
|with it|99.92%; 11 ms|99.52%; 7 ms; 79,000|99.1%; 17 ms; 129,000|

Two runs on a noisy host gave 91 to 95%, where 0.3.0 gave 2%. The line costs the hot key 4 to 16% of its peak.

**The goal of 99.9% is missed**, and the rig itself only just reaches it with no crowd. What remains has not been traced. Each run includes the crowd's sudden start, and a survey of 5,000 sockets stops the node for several milliseconds.
