# 5101 Writes that were left unread at a front did not run

Subject: clients. Kind: bug. State: current.

A client that wrote and closed, or had its replies off, lost its writes while others read a key of their slot.

**Found by** the cases of fronts8-5, after [4000](4000-a-front-forwards-only-reads.md).

**How it showed.** None of 20 `INCR`s ran, with no fault. None had been confirmed.

**Cause.** The map showed the client a front, which redirects every write.

**Fix and cost.** [Fronts are off by default](5100-fronts-are-off-by-default.md). With them on, the bug stays, and that entry shows why.

**Test.** `by_default_a_crowd_changes_nothing_that_another_client_sees`.
