# 1552 A long string that had expired before it was written

Subject: code. Kind: bug. State: current.

`RESTORE` was suspected of a panic if its value has expired by its lane's time, but no path that was tried has one.

**Who raised it.** A reader of the code (a model). A floor can put a lane's time of day ahead of the clock by which a very short time to live is counted.

**What was tried.** Every type was restored at three sizes, with 1 ms to live, into a lane that was a second ahead. Each got `OK`, the key was gone, and the lane was sound. That was in the commands' tests, and not on real processes.

**A wrong guess.** A transaction's seventeenth long string is written in place. It is created with its expiry and then looked up again, which seemed bound to remove it. A change that set the expiry last was made, but its test passed without it too: `grow_large` looks a key up whether or not it has expired. The change was taken back.

**Tests.** `a_value_that_its_lane_takes_for_expired_is_restored_as_gone`, `a_transaction_may_restore_many_long_strings_that_expire_at_once`.
