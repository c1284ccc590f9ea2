# 452 Millions of keys that expire at once

Subject: memory. Kind: bug. State: open.

Open: what each costs, and why no schedule makes 20 s hold.

**How it shows.** Eight nodes hold 12 million values of 100 B, and half expire at one moment. Memory is 3.06x until each node has spent 5 s of CPU, which is 6.6 µs for each dead key.
So a node with a core to itself keeps the 20 s for up to 3 million dead keys. One that holds 6 GB of such values, half of them dead, needs over two minutes.

**Cause.** Each dead key is a record and an index entry on pages of their own. Then half of the live keys must move before the lane can be shorter, and every change is a delta for each parity.

**What was looked at.** Maintenance already has all of a node's idle time ([257](257-dead-data-goes-in-time.md)), so no schedule helps. In a profile, 37% of the time verifies pages and 20% keeps the free map. No other function takes over 4%.

- Without the checksums it would take 4 µs, and a flipped bit could then delete a live key.
- Freeing holes' pages needs whole pages that are dead in every lane of a stripe. Keys that expire may lie anywhere among those that do not.

**Why no fix is possible for every size.** A node has one thread, the work grows with its keys, and the 20 s do not. A smaller constant would only move the size at which it fails, and none was found that is safe.
More and smaller nodes move it too, as do expiries that are spread over minutes.

**Test.** `known_bug_millions_of_keys_that_expire_at_once_outlast_twenty_seconds` counts the steps for 50,000 dead keys, and scales them by the measured cost of one.
