# 1967 Torture asked the nodes that it had cut off

Subject: testing. Kind: bug. State: current.

Torture's check of lost slots now takes its routes only from nodes that can hear of the new map.

**Found by** torture, as seed 550137 ([1733](1733-a-torture-run-whose-failure-is-unexplained.md)).

**How it showed.** In `too-many-away`, a slot that `status` called lost was served when the 30 s ran out.

**Cause.** Three nodes that are cut off together keep their leases, and rightly serve reads: the stripe can save no write without them. The check samples 200 slots, and after each refusal its client fetched new routes from any node. Whenever that was one of the three, the next lost slot was served, and the check had to run `status` again before it went on.

We ran that episode alone for five minutes, on two cores beside six busy loops. There were 86 such rounds in 25 episodes, and one episode spent 15 s on 22 of them. The failed run had spent 11 s on detection, which fits the 10 s that a starved pod waits by design.
Our run did not reach the limit, and the failed run's logs are gone. So that this was its cause rests on the same message from the same fault.

**Fix.** In that episode the client takes no routes from the victims. The same run then had no such round in 27 episodes. The limit and the sample are unchanged, and a node outside the cut that sends a client to a victim still fails the check.

**Cost.** None. The product is unchanged.

**Test.** `taskset -c 0-1 cargo xtask torture --state-dirs --seed 550137 --faults too-many-away`.
