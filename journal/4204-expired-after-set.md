# 4204 A key's `expired` came after its `set`

Subject: clients. Kind: bug. State: current.

**Found by** scripts8-4. A long script wrote keys that had expired and were not yet reclaimed. A subscriber got `set` and then `expired` for living keys.

**Cause.** The script's events went out with its commit, and the expiries that its fork had met only when the journal was applied.

**Fix.** Those keys had expired before the script began, whatever becomes of it. So the transaction that stages their batch reclaims them in the lane at once, and they are announced in the usual way, once. To stage the event on the fork instead would have announced it twice whenever maintenance came first.

**Cost.** One more look-up for each such key.

**Test.** `a_key_that_a_long_script_finds_expired_is_announced_before_the_script_writes_it`.
