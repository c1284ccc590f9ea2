# 963 A client that follows no ASK

Subject: clients. State: current.

Closing a nameless client as soon as it repeats a refused `SET` shortened its waits, and was withdrawn because it rests on a guess.

**The problem.** A client that follows only `MOVED` worked with 0.1.0, which refused a late write with `MOVED` and a close. Since [730](730-a-refusal-closes-no-connection.md) it got `ASK` for three seconds before it was closed. After a pause its longest wait was 3.0 s, and in a rolling restart 4.6 s.

|option|verdict|
|---|---|
|`MOVED` and a close for every client that names no library|It alone would give such a client no error. But older releases of every stock library name none, and would again lose watches and double increments.|
|Take a repeat for proof, as from Jedis.|It is a new thing to trust every client in.|
|Date a return by when the lane left, so that newer connections need no proof.|It keeps the promise's words, but drops a guard, and no stock client gains.|
|Close as soon as the client has shown that it follows no `ASK`.|Built in 30e9b8f4. A close is always safe for the order of writes.|

Only `SET key value` counts, since an application may well send the same `INCR` many times. Each repeat must come after the refusal and within 50 ms, with no answer on another connection. One repeat is allowed, since an old redis-py makes one.

On a shared machine, that client's longest wait after a pause fell to 0.15 s, and in a rolling restart to 0.63 s. Its refused requests fell from 205 to 44, and from 10,308 to 780.

**Why it was withdrawn.** Three equal `SET`s in 0.1 s do not show that a client follows no `ASK`. An old ioredis that sends them before it reads looks the same, and the close would cost it an open `WATCH`. That was reasoned, not run.
The only client known to gain is the failover study's load generator. The figures for pauses, kills, rolling restarts and noisy hosts in 960 to [962](962-owners-stay-while-stops-are-brief.md) were taken with that generator and this rule. Without the rule, it again waits 3 s after a lane's return.
