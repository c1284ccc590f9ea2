# 017 How to measure without flattering ourselves

Subject: testing. State: current.

The benchmark checks every answer, and hides no outage.

**Problem.** Every published figure comes from our own load generator. It must check each answer at full speed,
work on Redis too, and not hide an outage.

**Checking freshness.**

| option | verdict |
|---|---|
| Each thread owns some keys, and so knows their order | Not built: there would be a hottest key for each thread, so the workload would change with the thread count. |
| Record a history and check it afterwards | That is `torture`. Its memory grows with every request. |
| **A shared floor for each key, and values that prove themselves** | Chosen: 12 B a key, and a read takes no lock. |

An acknowledged write raises the floor to the oldest write that it overlapped. Raising it only when no write is in
flight is simpler, but would never check the hot key. The check is weaker than linearizability: it does not compare two
reads, and among writes that overlap it accepts any.

With all checks on, two threads drove Redis at 1.0M requests a second, 16 deep: 0.5M for each of their CPU seconds.

**Outage.** The first plan was to note, for each slot, the time from a failure to the next success. But at Kestrel's load
a slot of eight nodes sees 2.5 writes a second, too coarse for a goal of 250 ms. So each request is resent until it is
answered, and timed from when it was due; the outage is the longest wait. In open loop, reads and writes have their own
connections, or a read would be charged for a held write ahead of it.

A closed loop soon has its whole window waiting on a frozen node. Requests for a node that has been silent for 100 ms are
therefore skipped, and counted. With one of eight Redis masters frozen for 2.5 s, the others went on at 230-310k a second,
against 270-360k before and after, and the outage read 2.52 s.

**Raw data** is counted by reading every key back, not taken from the server. Each sweep visits the keys in a new order,
since rewriting in the order of loading frees memory in the order in which it was filled.

**What went wrong.**

- Redis moved replicas to a master that it took for an orphan, while the cluster formed. Two masters were left with one,
  so `WAIT 2` never succeeded there, and the load gave up one window every 15 s until it was stopped. Replica migration is
  now off, and a sweep ends at its first unanswered request.
- Redis was to be measured with `activedefrag`, to show it at its best. Debian's build refuses the setting, so its figures
  after churn are those of a Redis that does not defragment, and the table says so.
- The overlap of a hot key's writes was first their rate times the median write latency of another run. On a busy machine
  64 writers scored 427. It is now the rate of 64 writers over that of one.
- redis-rs stayed stuck on a frozen node in `journal/005`, for no known reason. In its blocking client a timeout never
  leads to fetching the map. Dropping a connection after any error frees it.
