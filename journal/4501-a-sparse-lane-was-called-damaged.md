# 4501 A sparse lane was called damaged

Subject: backups. Kind: bug. State: current.

A restore bounds the pages that a log writes to, and no longer the lane's length.

**Found by** operator8-2. A sound backup was refused as damaged, and the advised `--skip-damaged` dropped 224 keys.

**Cause.** Zeros take no room in a log. To guard against a forged one, the reader bounded the old lane's length by the new lane's limit, and called a longer one malformed.

**Fix.** Pages that nothing writes to take no memory, so only the others are counted. A log that passes that bound has an error of its own, which is no damage, skips nothing, and names the remedy. The copy for a long script's journal leaves out zeros too.

**Cost.** A forged length can now cost the time to check 4 GiB of zeros. Two tests held the old rule, and now hold the new one.

**Tests.** `a_lane_that_has_grown_by_zeros_is_read_with_no_memory_to_spare`, `a_log_is_refused_before_it_writes_to_more_pages_than_can_be_spared`, `a_lane_is_not_called_damaged_for_being_longer_than_its_reader_can_spare`.
