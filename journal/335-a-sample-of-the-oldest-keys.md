# 335 A sample of the oldest keys

Subject: memory. Kind: bug. State: current.

A rebuild's expiry is judged by keys from all over the lane.

**How it showed.** A lane had lasting keys, and then as many that expire. In a slow rebuild those expired, and were not freed.
In another lane a few old values had expired, and the rebuild passed `repair-rate` for no cause.

**Cause.** The [hurry](257-dead-data-goes-in-time.md) judged the whole lane by the keys that needed no decode, and a rebuild begins with the oldest.

**Fix.** The lane knows how many of its keys have an expiry, so only those are sampled. If they are over one in 25, the sample decodes its records,
and a draw is repeated until its pages have come. Fewer are still judged by those at hand, but no longer speak for the other keys.

[451](451-bulky-keys.md) deals with a few large keys that expire in a slow rebuild.

**Cost.** A node with over 10 MB of such lanes unfinished decodes about 140 pages a second past `repair-rate`.

**Tests.** `a_rebuild_is_hurried_once_its_newest_keys_have_expired_and_not_before`. The other tests in `cold_keys.rs` have their workload's long values again.
