# 1850 Small nodes refused reads within their limits

Subject: clients. Kind: bug. State: current.

A read of a stream goes on in slices when it proves long, whatever was estimated, and `DUMP` of a string has the limit of `GET`.

**Who found it.** A tester of values (a model), as values-4.

**How it showed.** At 256 MiB, `XRANGE`, `XREVRANGE` and `XREAD` refused six entries of 900 kB, and `DUMP` refused a string of 5 MiB. At 160 MiB, `DUMP` and `COPY` refused eight entries of 49,000 fields.

**Causes.** The tester suspected the step of eight entries, but the reads never reached a step.

- The estimate that chooses slices looked at no entry in a range of up to 16, and at three in a longer one.
- `DUMP` was not among the commands on one string.
- Each field that is copied counted 100 B, so one wide entry passed a small node's 3 MiB by itself, in slices too.

## The fix

The reads count what they have written, as `LRANGE` does, and go on in slices after 1 MB. Sampling short ranges too would still have missed long entries between the samples. A step now ends by bytes after any entry.

Only a piece's first 4,096 fields count as memory. That alone did not pass the test: the stream had so few bytes that it was dumped in one turn, where its pieces add up. So `DUMP` and `COPY` of a stream go on in slices if one turn passes a limit, as `LREM` does.

**Tests.** `a_few_long_elements_among_short_ones_are_returned`, `the_longest_string_and_the_widest_entries_are_dumped_restored_and_copied`. Both failed before.

**Cost.** Up to 2 MB of a reply is written in vain. The copy of the widest entry that `XADD` takes holds about 5 MB for a step, of which 0.4 MB is counted.
