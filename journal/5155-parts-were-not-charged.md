# 5155 A gateway did not charge for the parts of its requests

Subject: memory. Kind: bug. State: current.

**Found by** fronts8-8. 300 `MGET`s of 5,000 slots took a gateway with `--buffers 64MiB` to over 500 MiB.

**Cause.** Only a request's bytes were charged, and each slot's part takes some hundred more. A deep pipeline had the same gap.

**Fix.** Each part is charged. A wave of a client that this closes is not sent. Once a quarter of the buffers are in use, a pipeline's waves shrink to a quarter of an even share, so no pipeline is closed for its depth.

I did not make a large request wait for room. It would lie in the input with no claim on its keys, where a later write of a client that has given up could pass it.

That alone closed a tenth of 1,500 clients with one `MGET` of 1,000 keys each, which 0.4.0 had served (bounds10-7). So an `MGET` or `EXISTS` whose parts do not fit now goes in slices of whole slots, one after another.

**Cost.** Clients that write thousands of slots in one request are closed when the bound is passed, as the guide says. The default holds about a million parts.

**Tests.** `reads_of_thousands_of_slots_are_all_answered_within_the_bound` and `requests_of_thousands_of_slots_keep_a_gateway_within_its_bound`.
