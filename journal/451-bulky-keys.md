# 451 Bulky keys

Subject: memory. Kind: bug. State: current.

A few huge keys that expire or are deleted go in time, also in a rebuild.

**How it showed.** A huge key among 100,000 small ones stayed for up to 102 s after it had expired. In a slow rebuild, memory stayed at 2.2x for as long as the rebuild took,
after 1,500 hashes of 200 KB were deleted, or as many strings had expired. Fields that expired in a rebuild were not counted either.

**Cause.** The expiry scan and the [hurry](257-dead-data-goes-in-time.md) both sample keys, and a sample misses the few that hold most bytes. A deleted collection is no hole until maintenance frees it, which an heir does not run.

**Fix.**

- The owner lists the keys of 16 KiB or more that have an expiry, by when they are due, and reclaims each on time. The list is part of the free map, so it is rolled back, forgotten and surveyed with it.
  It is only a hint: a key is deleted by its own record's expiry.
- The lane's header has their bytes and the first such time, and the bytes of deleted collections. An heir counts the latter as dead, and all of the former once one is due.
- The hurry's sample counts expired fields. It also decodes if the keys that expire are few but hold over a 25th of the bytes.

**Cost.** The header has 16 B more, so lanes have format 2. The list takes under 1/200 of what its keys do. A rebuild passes `repair-rate` if bulky keys with expiries are over about 4% of it and 1% is due ([491](491-one-dead-key-hurried-a-rebuild.md)), though most may be alive.
A sample of rare keys decodes up to eight times as much.

**Tests.** `a_lone_huge_key_that_expires_goes_within_seconds_even_under_a_new_owner`, and the four that follow `a_rebuild_is_hurried_once_its_newest_keys_have_expired_and_not_before`.
The audit of a lane, which the model tests and the fuzzer run, compares the list and the counts with the records.
