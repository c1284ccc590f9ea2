# 482 An uncounted lane was called empty

Subject: backups. Kind: bug. State: current.

A restore no longer advises `--until` for it.

**How it showed.** For some seconds after a takeover, the backup gave the heir's lane no keys. A restore brought them all back, but said that none had been counted, and advised `--until`.

**Cause.** A node counts a lane's keys once a second, and the first segment did not wait for that. Nothing else is decided by the count.

**Fix.** A lane that has pages and has not been counted is given one key. `backup list` is still too low until the next segment, as its "about" allows.

**Cost.** None.

**Test.** `a_lane_whose_heir_has_yet_to_count_its_keys_is_not_called_empty`.
