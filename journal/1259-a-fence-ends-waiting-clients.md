# 1259 A fence ends waiting clients

Subject: backups. Kind: bug. State: current.

Redis 7.0 served clients that were blocked before the fence, so raising a fence now closes their connections.

**Found by.** A tester of the live move (a model), as moving-3.

**How it showed.** Four jobs were pushed to Stripewell after the cut-over. The way back copied them, and both sides handed all four out.

**Cause.** Redis 7.0 checks a blocked client's rights only when it begins to wait.

**Fix.** Whoever raises a fence then kills the connections that wait for a key, and those that track keys, which would serve themselves from their caches. `CLIENT UNBLOCK` would look like a timeout, and does nothing for a cache. Killing every connection would leave the writes that the pause holds with no answer, where they now get `NOPERM`.

**Test.** `waiting_clients_subscribers_and_replicas_of_replicas_are_closed_too`.

**Cost.** One `CLIENT LIST` in the pause.
