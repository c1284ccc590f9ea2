# 221 After a fast clock, expired keys came back and a new field was dropped

Subject: clients. Kind: bug. State: current.

A scan deletes what it hides.

**How it showed.** An owner's clock was 60 s ahead. `KEYS` showed 20 keys gone, and after a failover all were there again. The heir then acknowledged a field with 30 s to live, and never had it.

**Cause.** A scan hid expired keys without deleting them. And a large hash marks the time before which its fields are gone, and dropped a new field whose expiry lay below the earlier owner's mark.

**Fix.** A scan deletes the expired keys that it passes, as a look-up does, and its reply waits until that is saved. A new field's expiry is raised to the mark, so it goes late by the clocks' difference at most.

**Cost.** A scan that meets an expired key is a write, and waits or is refused wherever a `GET` of that key would be.

**Tests.** `a_key_that_a_scan_has_shown_gone_stays_gone_by_a_slower_clock`, `a_new_field_is_kept_though_an_earlier_owners_clock_had_passed_its_expiry`.
