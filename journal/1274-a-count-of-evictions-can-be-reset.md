# 1274 A count of evictions can be reset

Subject: backups. Kind: bug. State: current.

`CONFIG RESETSTAT` cancelled the resend after an eviction, so the sender now voids the logs itself.

**Found by.** A tester of the live move's fixes (a model), as mended-move-5.

**How it showed.** The operator raised `maxmemory` and reset the statistics. `go-back --compare 1000` then succeeded without the evicted key.

**Cause.** [1255](1255-an-eviction-voids-the-way-back.md) put the count in the logs' basis, as if it could only rise.

**Fix.** A sender that has seen an eviction gives every log a basis that nothing matches. The lanes hold that, so it outlasts the sender.

**Test.** `keys_that_the_source_has_evicted_are_reported_and_sent_again`.

**Left.** An eviction and a reset within one half second go unseen, except by the full comparison.
