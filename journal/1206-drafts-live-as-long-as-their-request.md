# 1206 Drafts live as long as their request

Subject: clients. State: current.

A sliced request renews its drafts every second, and starts again at most eight times.

**Who found it.** A tester of sliced commands (a model), as slices-6.

**How it showed.** `SDIFF` of 82 sets of a million members gave its one member in 17 s. `SDIFFSTORE` of the same sets had no answer in 85 s.

**Cause.** A draft expires 10 s after it was last written. A store with few results lost its draft between two of them, found that out at its end, and started again with no bound.

## The fix

A slice first renews all the request's drafts, if a second has passed. That includes strings that are staged already. A draft with no expiry was no option, since the expiry is what frees it after a failover.

The other causes of a restart are an expiry, a flush, a lost lock and a new generation of the lane. After the eighth, the request gets `TRYAGAIN`.

**Tests.** `a_store_ends_however_long_it_goes_without_a_result`, and `a_request_that_must_keep_starting_again_is_refused`.

**Cost.** One small transaction a second for each sliced request.
