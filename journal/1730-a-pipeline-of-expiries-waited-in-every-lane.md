# 1730 A pipeline of expiries waited in every lane

Subject: memory. Kind: bug. State: current.

Once an expiry has waited for room in vain, its whole node refuses such expiries at once.

**Found by** a tester (a model) who reviewed [1724](1724-expiries-wait-for-compaction.md), as third-protection-4. No release had it.

**How it showed.** In a cluster full of 300 B values, a pipeline of 250 `EXPIRE`s and a `GET` took up to 18 s.

**Cause.** The second of patience was each lane's own, and a pipeline meets a hundred lanes in turn. We had reckoned that each lane pays it only once, but any small success renewed it.

**Fix.** The node remembers its last refusal. No expiry waits again until none has been refused for ten seconds. One patience for the whole node was not taken, since other lanes' successes would keep renewing it.

**Cost.** In those ten seconds, an expiry that a wait would have helped is refused.

**Test.** `expiries_that_cannot_fit_do_not_wait_in_every_lane`.
