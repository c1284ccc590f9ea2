# 3552 A cut-over waits for the hangup

Subject: operating. Kind: bug. State: current.

`cut-over` returns only once the import has stopped following the source's masters.

**Problem.** Valkey has every replica confirm `CLUSTER SETSLOT`. The workers hang up when they get the map that ends the cut-over, so a step that began just after the command had returned could wait for them in vain. [3405](3405-what-the-whole-suite-found.md) saw that 7 times in 62, and gave the test a wait.

**The fix.** The command asks each master until it lists no replica without a port, which is how an import appears. Another program may appear so too, and so it gives up after 5 s. The clients are already served by then. The workers' own reports were the other option, but a thread may end after its node has dropped it.

**Tests.** `the_import_has_hung_up_by_the_time_that_a_cut_over_returns`. The older test has lost its wait. Without the fix, both would fail only when they lose the race.
