# 290 A test of the backup's lag that could not fail

Subject: testing. Kind: bug. State: current.

The test judges calm by its own probes, and every calm moment counts.

**How it showed.** The test of promise 7 passed with a log that was stored every 5 s.

**Cause.** It paused the cluster, and if the backup was over 2 s behind, resumed it and tried again, for three minutes.

**Fix.** `in_calm_a_power_cut_at_any_moment_loses_under_two_seconds` looks at the backup at 80 moments under load, and then cuts the power and restores. A moment is left out only if the test's own probes of the disk and the nodes
were slow in the 2 s before it, or the map changed, or a lane awaited its first copy, and never for how far the backup has got.
The former test keeps its failures, its S3 server and its other shape. It waits until the backup is under 2 s behind again, unasked, and cuts the power once.
