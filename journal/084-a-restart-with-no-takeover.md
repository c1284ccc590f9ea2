# 084 A restart with no takeover

Subject: failures. State: replaced in part by 093.

A stopped node that is back promptly resumes, with no takeover.

> **Replaced in part by [093](093-layers.md):** a restart is a return with no heir to take in.

**Problem.** In a rolling upgrade no key should be out for over 0.3 s. With 4 GiB a node, keys were out for 1.1 to 1.7 s, although each node had its lanes back in about a second.

**Where the time went,** for a node of 2.35 GiB, by its log and the controller's:

| from the signal | |
|---|---|
| 3 ms | It is known to be dead. |
| 105 ms | Its lanes go to other nodes, which start to decode, and to fill new parities. |
| 190 ms | Its process has ended. All that time went to unmapping its lanes, and its successor could not start. |
| 212 ms | The successor has opened its directory, which took 15 ms, and has joined. |
| 280 to 390 ms | It has caught up, and has its lanes again. |

Meanwhile the heirs met a backlog of cold requests and a rebuild at full speed. Over a quarter of their time went to fresh memory, all of it thrown away a moment later, and one heir answered its peers 125 ms late.
In three restarts keys were out for 0.22, 0.44 and 1.03 s.

**Wrong guess.** That it was a new parity allocating its whole claim at once. All calls of `fallocate` together were under a tenth of the heirs' time.

| option | verdict |
|---|---|
| Hand the lanes over before stopping | Saves the wait for the lease, but the heirs would be as cold. |
| Unmap little by little while still serving | Each read maps 16 pages again, so by arithmetic it hardly gains at Kestrel's load. |
| Unmap on several threads | Still grows with the node, and needs idle cores. |
| **Leave the address space to a child, and give the successor its places back directly** | Chosen. The new process was started 10 ms after the signal, with 4 GiB, and nothing is rebuilt. |

Reopening the whole stripe, as after a mass restart, would have needed no new path. But it cuts every lane, so the writes in flight at k living owners would get `UNCERTAIN`. Instead a data lane is reopened by itself,
and a parity returns as an incoming holder beside its dead predecessor. The stripe's code needed no change for either.

Only a node that said that it was stopping is resumed. One that crashed may have been crashed by a lane, and takes the older way back, which can refuse that lane. The price is that a node that is stopped for good
is replaced after 0.25 s, and not 0.1 s.

With that, the longest outage at 4 GiB was 0.42 s, while each node had its lanes within 0.15 s. The resumed node was slow to clear its backlog: a third of its time went to page faults in its own lanes. Mapping them on other threads made that far worse, and was removed ([057](057-slow-nodes-on-separate-machines.md)).
A sixth is checksums, since each restored page is checked before its first use, and that stays. [performance.md](records/performance.md#failures-and-slow-nodes) has the results.

## A replay behind a rebuild's debt

A rebuild sends a span of 256 KiB whole if the rate limiter has any token. At a repair rate of 128 KiB/s that leaves two seconds of debt, which the replay to a
returned node waited for, and meanwhile the rebuild could get a second span from every node. A test showed it on a busy machine: 4.0 MB of 12.6 were rebuilt, where a quarter is allowed.
Replays may now overdraw the bucket by 512 KiB, which the rebuild pays back. The most rebuilt fell from 4.4 MB in 12 runs to 1.9 MB in 20.

**That change, `d7d10182`, was taken out again**, so the wait remains. With it and the savings of [063](063-the-last-hundredths-of-memory.md), a node that crashed again 0.14 s after getting
its lanes back recovered only 6 of 11, and the rest were rebuilt. Of 16 runs of that test at once, 15 did not end in 22 s, against one without those changes. A guess is that a quick
return uncovers a fault that is there already.
