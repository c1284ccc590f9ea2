# 421 A restore went by dates that were in doubt

Subject: backups. Kind: bug. State: current.

Nodes record each step of the clocks, and `--until` is then refused.

**How it showed.** Most clocks were 30 s ahead for over a minute, and `restore --until` missed a write from before the moment that it announced. If every node had started while most clocks were behind, it kept later ones.

**Cause.** The dates follow most clocks ([230](230-a-backup-dated-by-one-clock.md), [343](343-a-node-with-no-good-time-to-go-on-from.md)), and no rule could date both cases rightly.
A cluster whose clocks are right and are then put 30 s ahead sees exactly what one sees whose clocks are 30 s behind and are then put right. But both see that something was wrong, and the backup did not say so.

**Fix.** A node records a *doubt* in the store once its dates and the median have been apart for 2 s, by when every node has seen that. If the clocks come back, it removes that, and those that others raised at the time, who may have died since. If it follows the clocks, the doubt is final.
`--until` is refused, with the time and the size of the step, unless `--trust-dates` is given. It first waits 5 s for a doubt that is not final.
If the other nodes' dates sided with the clocks, as after a hidden pause, only the moments around the dispute are refused. Otherwise all are, since either side of the step may be the wrong one.

**Cost.** After most clocks have been set by over 1.5 s, `--until` needs the flag until the step has left the retention. Nothing changes for a restore to the latest moment.

**What is left.** Clocks that are all wrong, and that nothing ever contradicts, define the time for `--until`. A doubt is recorded only some seconds after the clocks were set, and only if a controller reports their median.

**Tests.** `clocks_that_are_mostly_wrong_for_over_a_minute_put_the_backups_dates_in_doubt`, `nodes_that_all_start_while_most_clocks_are_wrong_put_their_dates_in_doubt`, `a_hidden_pause_puts_only_its_own_time_in_doubt`,
`a_late_first_median_raises_a_doubt_only_if_something_was_dated_before_it`, `clocks_that_come_back_leave_no_doubt_even_by_a_node_that_died_meanwhile`, `a_moment_is_refused_if_the_dates_are_in_doubt_unless_they_are_trusted`.
