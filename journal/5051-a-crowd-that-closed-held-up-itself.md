# 5051 A crowd that closed held up itself

Subject: clients. Kind: bug. State: current.

A wait for other clients' claims no longer makes a pipeline slow.

**Found by** last9-1.

**How it showed.** 500 clients a second wrote and closed at a gateway, half of them with 12 transactions. 151 to 387 of 2,000 pipelines never finished, and a new client's first write took 0.35 s.

**Cause.** A new connection's first write waits until closed clients have their claims, which took over 20 ms. That made its own pipeline slow, so the next connection waited for it.

**Fix and cost.** Rules 1 and 3 of [5050](5050-claims-keep-an-order-and-drop-nothing.md). All 2,000 now finish, and that first write takes 1 to 3 ms, and 31 ms at most, on busy cores.

**Test.** `a_crowd_that_leaves_slow_pipelines_at_a_gateway_costs_few_links_and_no_long_wait`.
