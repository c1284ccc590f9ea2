# 4004 A closed client's writes trickled through a front

Subject: clients. Kind: bug. State: current.

A pipeline went through a front at one write in each round trip, and undid later writes for seconds.

**Found by** fronts8-5 and k122.

**How it showed.** 2,000 `SET`s of a client that had closed went on for three seconds. Of 2,500 `INCR`s, under 1,300 ran. After a drain, an old connection got 700 writes a second.

**Cause.** A batch took only one request whenever any guard had something to say about its connection, as after a hangup or an `ASK`.

**Fix and cost.** [A front forwards only reads](4000-a-front-forwards-only-reads.md). A client whose replies are off is closed at its first write, as for any redirection. Reads share a batch unless their own slot has been refused.

**Tests.** `a_front_forwards_no_write` and `a_front_closes_a_client_that_writes_and_wants_no_replies`.
