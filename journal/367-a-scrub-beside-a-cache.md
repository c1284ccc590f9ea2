# 367 A scrub beside a stand-in that is only a cache

Subject: rebuilding. Kind: bug. State: current.

The stand-in decodes what the scrub asks for.

**How it showed.** Seeds of the simulator ended with "the scrub does not end". On a real cluster, `stripewell scrub` would have waited for good, and a damaged parity page would have stayed.

**Cause.** A parity checks a span only once every data lane has sent its pages, and tries again if one lacks some. It counted on the rebuild to bring them.
A stand-in with no room [rebuilds nothing](246-a-stand-in-needs-no-room.md).

**Fix.** Such a stand-in decodes the pages that a scrub asks for, as it would for a client, and answers once they have come. They are dropped like any others.
A decoded page must pass its checksum, so the parity that is being checked cannot vouch for its own error.
A cache that may not be emptied just then takes no page for a scrub, which tries again at the next tick.

**Cost.** A scrub of such a stripe sends k more pages for each one, and pushes clients' pages out of the cache.

**Test.** `a_scrub_ends_and_mends_a_parity_beside_a_stand_in_that_is_only_a_cache`.
