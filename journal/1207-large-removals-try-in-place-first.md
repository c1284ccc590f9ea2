# 1207 Large removals try in place first

Subject: clients. Kind: bug. State: current.

`LREM` and the trims of sorted sets remove in place if one turn allows, and otherwise copy what is left in slices.

**Who found it.** A tester of sliced commands (a model), as slices-8. A tester of commands (a model) met the trim in a full cluster again, as commands-2.

**How it showed.** Four requests that the limits allow were refused at every try: `LREM` of 20,000 elements among a million, a trim of 700,000 members of 2.2 million, a trim of 650,000 in a full cluster, and `LRANGE` of 14,000 elements of 4,000 B.

**Cause.** Each command chose its way by an estimate, and had no other if that was wrong. `LREM` always removed in one turn. A trim of over 600,000 members always copied the rest, and sorted all of it in memory. `LRANGE` counted elements and not bytes.

## The fix

- A removal first runs in place, which needs no room. Only if the meter stops it is it rolled back, and the rest copied to a draft.
- The copy of a sorted set holds nothing but one chunk. It scans the source by name and leaves the range out, and then reads the source again by rank for the second tree.
- `LRANGE` adds up bytes as it writes, and changes to slices once they are too many. `XRANGE` and `XREAD` went by their first entry, and now go by the longest of the first, the middle and the last.

|other option|verdict|
|---|---|
|Trim in place over many transactions.|No. A failover would leave half a trim.|
|Hand the removed branches to maintenance.|No. Each node names its tree, so compaction must find it there.|

**Left open.** A removal that is too long for one turn still needs room for the copy. It is among the known issues.

**Tests.** `most_of_a_large_sorted_set_is_removed_in_a_full_lane`, `a_trim_that_runs_out_of_time_copies_more_than_a_request_may_hold`, `elements_are_removed_from_all_over_a_long_list` and `a_range_of_few_but_long_elements_is_read_in_slices`.

**Cost.** Such a removal may take a whole turn of 25 ms, and a few of them in vain before it copies.
