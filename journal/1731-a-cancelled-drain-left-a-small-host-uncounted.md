# 1731 A cancelled drain left a small host uncounted

Subject: memory. Kind: bug. State: current.

When a drain is cancelled, its host counts towards the limit again if the data fits at all.

**Found by** a tester (a model) who reviewed [1722](1722-a-small-host-counts-once-the-data-fits.md), as third-protection-1.

**How it showed.** A pod that had formed with one small host was 88% full. After a drain of that host and its cancellation, it took over twice as much, and could not repair two deaths.

**Cause.** The host came back as any newcomer does, and so counted only if the pod was three quarters full or less.

**Fix.** A cancellation allows 100%. To allow that for every join was not taken: a half-full pod could then be made full at once, which [1411](1411-a-small-host-lowers-no-limit.md) had to undo.

**What is left.** A host that stays after some of its nodes were drained can stop counting. To refuse that drain would keep a host from being drained node by node. The known issue names it.

**Cost.** None.

**Test.** `a_small_host_counts_again_when_its_drain_is_cancelled`.
