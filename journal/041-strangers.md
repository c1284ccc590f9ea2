# 041 Strangers

Subject: security. State: current.

One structure bounds the unauthenticated connections of every port.

**Problem.** An attack from outside showed that anyone who could reach a port could shut others out. A connection
became a client when it was accepted, and not when it gave the password, so it took a place and buffers from then on.
`--http` had 32 threads and refused the 33rd caller. The controller spawned a task for each TLS hello, and tokio ran
them all before the next lease. Each port had its own rules, and each set had a different hole.

**Choice.** One structure, `PendingConnections`, holds the strangers of every port. It bounds their files, memory,
time and share of the loop. At a bound the largest source loses a connection, and sources take turns to be read.
A node does not hear of a client until it has given the password: `Node::screen` runs its requests in a passing
session, so the replies are the ordinary ones, and the code for clients has no second class to account for.
We did not build a thread for handshakes. It would have spared the loop, but left a real caller behind the flood.

Figures are from release builds over loopback, with a load average of 40 to 90 from other work on 32 cores. One
process keeps a number of connections open, and replaces each that is closed. Probes run for 6 s, from the flood's
address and from another. A cell is successes of tries, then the median time. Certificates are RSA-2048. One run each.

| flood | probe | before | after |
|---|---|---|---|
| 12,000 silent clients | log in, same address | 0 of 146 | 242 of 242, 1.5 ms |
| 4,500 half-sent requests | warnings logged | 35,592 | 8 |
| 3,000 hellos at a node | `PING` on an open connection | 95 ms | 2.6 ms |
| | log in, other address | 0 of 23 | 185 of 185, 12 ms |
| 3,000 hellos at the controller | TLS handshake, other address | 1 of 2, 4.4 s | 145 of 145, 16 ms |
| 3,000 silent at `--http` | `/healthz`, same address | 0 of 287 | 265 of 265, 0.5 ms |
| 3,000 asking for `/metrics` | `/healthz`, same address | 17 of 231 | 277 of 277, 0.5 ms |

**Order within one source.** Turns do nothing for a client that shares the flood's address, as all do behind a proxy.
We first read each source in order of arrival (`472b64b`), since that starves nobody. But 3,000 signatures take
longer than anyone waits. Under the same floods of hellos, from the same address:

| a source's newcomers are read | log in at a node | `stripewell status` |
|---|---|---|
| oldest first | 1 of 2, 4.8 s | 0 of 3 |
| **newest first, once the oldest has waited 0.5 s** | 69 of 69, 15 ms | 74 of 75, 30 ms |

**Wrong passwords.** Any limit for an address lets a stranger at that address lock clients out, because a right
password cannot be told from a wrong one without checking it. So the limit is for a connection: 0.5 s after each wrong
guess. A guesser who hangs up at once still gets a guess for each connection, which was 12,000 a second for one
process here, where a pipeline had got a million in half a second. That is why a short password draws a warning.

**The hash key** was the number from which the cluster's name was hashed, by a function that can be run backwards.
It also broke ties in placement, which `CLUSTER SLOTS` shows. It is now drawn by itself, and placement follows from
the name. A test forms two maps that differ in the key, and finds that they differ in nothing else.

**Wrong guesses.**
- We polled each new connection's future once, only to register its waker, believing that tokio knew nothing of the
  socket yet. It tries a fresh socket at once, so 64 handshakes ran in a row, outside any slice. The test that counts
  them caught it. A peek now registers the waker.
- We held back every reply until a delay had ended, and then ran the next request. A pipeline of guesses began a new
  delay each time, and was never answered at all.
