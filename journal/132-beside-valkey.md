# 132 A fair table beside Valkey

Subject: testing. State: current.

Compare with asynchronous replicas, and with their timeout tuned as well as at its default.

**Problem.** The README compared Stripewell with a Valkey that protects nothing, and with a Redis that waits for two replicas. Someone who must not lose this data today runs neither: they run
asynchronous replicas. And our best result was missing. After a kill, six default clients had recovered in 0.3 to 6 s, against 23 to 40 s on Valkey, but that was one run by hand, with little data, on Valkey's default timeout.

## What is compared

`cargo xtask measure valkey` takes every row from one shape and one commit, so that no column is at its best in a different cluster.

|choice|instead of|because|
|---|---|---|
|ten nodes at 6+2, with state directories|eight at 4+2, as in the older suites|it is what the package runs|
|two replicas|one|both then survive any two deaths|
|a timeout of 15 s, and of 0.5 s|the default alone|0.5 s is what we wait for a silent node. The default alone compares settings, not designs|
|asynchronous replicas|`WAIT 2`|once a replica is promoted, its master has only one, and no write would be answered. The speed suite has `WAIT 2`|
|two killed at once|one|it is the promise, and our worst case|

A master with no replica has no failover to time, so those cells are words.

## Results

At `5c9dc64`, on a quiet virtual machine of 32 cores, three runs each in turn. The README has the latest, and [results/valkey.md](results/valkey.md) every run of it.

||Stripewell|Valkey|two replicas|and 0.5 s|
|---|---|---|---|---|
|memory over raw data|1.42x|1.17x|3.61x||
|requests per CPU second|21.9k to 22.6k|32.7k to 39.0k|23.7k to 24.2k||
|longest wait when two are killed|1.29 to 1.30 s||22.8 to 23.4 s|0.96 to 1.10 s|
|when one is frozen|0.56 to 0.62 s||21.0 to 23.1 s|0.92 to 1.05 s|

**Wrong guesses.**

- That we would fail over sooner in every case. A tuned Valkey is quicker after two kills. A stripe with state directories waits a second before it spends its last slack, in case the dead are restarting, and that second is most of our wait. (That was at 5c9dc64. With [layers](093-layers.md) the wait has gone, and two kills cost 0.40 s against 0.99 s.)
  So the twentyfold gain is over Valkey's default, and no more than that. What a timeout of 0.5 s costs Valkey in false failovers was not measured.
- That Valkey would lose writes. It lost none that we saw, in twelve failovers. Over loopback, what a killed master has written to a socket still arrives, and its replicas were never behind.
- That we would take less CPU than three copies. We take about 7% more than asynchronous replicas, which are sent large batches. The older suite's lead is over `WAIT 2`.

**Could the count have been anything but zero?** Once, by hand: with three masters under 20,000 writes a second, a replica was frozen for a second and then its master was killed. The same check found 163 stale keys.
That is not in the table, since we chose the fault to make it lose. The count also misses a lost write that is overwritten before it is read.
