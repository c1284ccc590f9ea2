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

## The line that emptied itself

Two scripts passed or failed as other commits shifted the random stream. Over 12 seeds of the world, the hot key's failed on 7, with refusals of the bystander on 6 of those, and the hot slot's failed on 5.

**A slice cuts a turn short, so a turn's length does not show that the line has called too many.** The rest stayed among the woken connections, ahead of the bystander. They also filled the two turns that should be bare, which raised the limit to as much as 26 ms. So the line emptied itself into the common queue, and stayed empty.
The line now calls nobody while its own connections are over half of what a slice has left over. Each row adds to the one before, but for the first.

|rule|seeds over 60 ms|longest wait|
|---|---|---|
|Count the called at the start of a turn|0 of 16|58 ms, but a connection that has only just been read counts too, so the line shrank to one connection in two turns. Rejected.|
|Count them after the slice, until their first request has run|6 of 24|85 ms|
|until a read's worth of input has run|6 of 32|101 ms|
|Compare with the connections that have yielded, and not with all the woken|1 of 32|65 ms|
|**Halve the count after a turn of twice the limit**|0 of those 32, and 2 of 64 others|65 ms|
|Also grow only below half of the limit. Rejected.|2 of 32|63 ms|

The two that are left were not traced. The figures above, on real processes, are from before these rules, and were not measured again.

**On full links, four requests could go ahead of each turn,** and a turn serves up to 16 KiB. That is hardly the cold slots' part of the traffic, so the likely cause of their refusals was that some waited in the line until they were overdue. They may now take a turn's worth of bytes. The hot slot's script then passed on all of 96 seeds.

**Open: a bystander that comes after the crowd** finds no line, and waits 136 to 407 ms in the script, on all of 24 seeds. To form the line without bystanders would cost a lone hot key the 4 to 16% above.
The condition was [later deleted](3004-the-bystanders-of-a-hot-key.md).
