# 290 A test of the backup's lag that could not fail

**How it showed.** The test of promise 7 passed with a log that was stored every 5 s.

**Cause.** It paused the cluster, and if the backup was over 2 s behind, resumed it and tried again, for three minutes.

**Fix.** `in_calm_a_power_cut_at_any_moment_loses_under_two_seconds` looks at the backup at 80 moments under load, and then cuts the power and restores. A moment is left out only if the test's own probes of the disk and the nodes
were slow in the 2 s before it, and never for what the backup shows. The former test keeps its failures, its S3 server and its other shape, and cuts the power with no retry.
