# 441 A large write that was never answered

Subject: overload. Kind: bug. State: current.

A write that waits for room no longer goes back to the fair queue.

**How it showed.** Eight clients ran scripts of 25 ms at a node, and another set a key to 1 MB. It had no answer after 20 s, with or without `--memory`.
We were looking for harm from a [permit](259-large-writes-take-turns.md) that is returned after 200 ms unused.

**Cause.** The write had to wait for its lane to be granted room. When it was woken it proved costly, and went back to the fair queue, which also ends a request's deadline.
Its turn came after the lane had given the room back, two ticks later. So it claimed room again, for as long as the crowd lasted.

**Fix.** A request that waits for room runs as soon as it is woken, and keeps its deadline, like one that waits for pages or for followers.
Permits were not at fault: a write that waits for them was already spared the queue, and is refused after 1.5 s if it loses them.

**Cost.** Such a write runs ahead of the queue for up to 1.5 s. It is still charged for the time.

**Test.** `a_large_write_that_needs_room_and_permits_is_saved_beside_a_crowd`.
