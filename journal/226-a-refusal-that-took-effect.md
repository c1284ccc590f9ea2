# 226 A refusal that took effect

Subject: operating. Kind: bug. State: current.

A request is not refused while a swap that carries it may land.

**How it showed.** The map's disk stalled during `accept-loss --yes`, and a missing node was heard again. The command was refused, the write then landed, and that node's keys were gone.

**Cause.** Each plan overwrote the request's reply, and a plan with no change answered at once, though an earlier swap was undecided.

**Fix.** A request remembers each swap that carried it. If the store shows that version, the request gets that swap's reply, and is not applied again. If the store shows another successor, the swap can never land, and is forgotten.
While one is undecided no later plan may answer, and after 5 s the reply is `Uncertain`. This holds for every request, and replaces the cases by which some recognized their own earlier attempts.

**Cost.** One more kind of reply.

**Tests.** `a_request_whose_swap_may_yet_land_is_not_refused`, `a_request_whose_swap_has_landed_unconfirmed_gets_the_reply_of_that_swap`.
