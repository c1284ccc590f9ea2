# 3250 Logs that shrank at every turn

Subject: speed. State: current.

No log is trimmed while all of a node's logs are within their share of its memory. On a small node a pipelined `SET` gains a quarter, and the mix 7% to 12%.

**Problem.** A `SET` of noise took 17.7 µs on its three nodes, and one of JSON 8.5, though that is compressed first. The first faulted 0.6 pages, and the second none.
In the mix, `ftruncate`, `fallocate`, `madvise` and faults took 14% of the owner and 25% of each parity, all for the lanes' logs. It was also the largest part of a `SET` of 100 KB and of a short list's push and pop, whose causes [2753](2753-every-family-of-commands.md) had only guessed.

**Cause.** The ledger gives the logs a quarter of the allowance, which is over 4 MB. But they could keep spare room only by borrowing from a pool of a sixth of that, and a loan counted the room that was in use too.
A log that could not borrow its whole size was cut to what it needed, which after a flush is nothing. It kept its loan until the next tick, and grew back in ten steps of three system calls each.

## The options

|option|verdict|
|---|---|
|One file for all of a node's logs|A new format of the state directory.|
|A larger pool of loans|Tried in [1052](1052-why-the-suite-is-slower.md). A loan comes on top of what other logs need, and small nodes passed their bound.|
|**One count of all the logs, with a recall**|Chosen. It replaces the loans, two flags and two thresholds for large logs.|

A flush counts a log's size, and trims it only while the sum is over the budget. If a busy log grows into room that idle ones keep, the same flush trims those. So after a flush the logs are within the budget, or none has over twice what it needs, which was the old rule without its loans.

The lesson of 1052 is that an unspent share is slack for what the ledger does not count. So the budget is above the old pool only by as much as the node is *measured* to be clear of `nearly_bound_bytes`. And a node that keeps the promise of 1.7x only narrowly gets no more than it has to spare: a frugal one has the old pool.

## What it gains by itself

Builds without link-time optimisation, in alternating rounds on a busy machine. The CPU of all nodes counts. Requests are 16 deep.

|load|gain|faults before|after|
|---|---|---|---|
|`SET` of 100 B to 4 KB, 6+2, 165 MB a node|1.24 (1.18–1.44)|0.60|0.10|
|77% reads of the same|1.12 (1.10–1.14)|0.071|0.037|
|`SET` of 10 KB, 3+2, 100 MB|1.67|6.5|1.8|
|`SET` of 100 KB|1.40|110|72|
|`RPUSH` and `LPOP`, 20 elements|1.37|1.6|0.45|

A node with gigabytes of data at 6+2 could already borrow 16 MiB, and should gain little. [3254](3254-the-profile-guided-build-timed.md) has the figures of a quiet machine.

**A wrong first version** took the share from the whole allowance, surplus included. A data node then kept more than its parity nodes, whose logs are the busiest, and a test of the ledger said so.

**What is left.** With values of 100 KB an owner's 24 logs want 6 MB, half of it the room to retract, and a node of 100 MB has 4. A third of that owner's time is still these system calls.
