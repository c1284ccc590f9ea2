# 596 Keys called refused on the lesser side

Subject: operating. Kind: bug. State: current.

Under a narrow code, k unheard holders may serve.

**How it showed.** At 2+2, behind a rejecting firewall and after the store was set back, a new controller's `status` called a stripe's keys refused, and offered `accept-loss`. The other side was serving them.

**Cause.** A controller that is unsure of its map doubts closed ports only if m+1 of a stripe's holders are unheard, enough for a lease. Under a narrow code k are enough, since the other nodes [can vote](522-a-forgotten-move-and-a-narrow-code.md) to replace the rest.

**Fix.** There it doubts k. `status` then names the nodes that it does not hear, and says that it has no proof that they are down.

**Test.** `status_calls_no_keys_refused_that_the_unheard_nodes_may_have_voted_to_serve`.
