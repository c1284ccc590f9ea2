# 4223 Two more bugs of these fixes

Subject: clients. Kind: bug. State: current.

**Found by** scripts9-3 and scripts9-4.

|what|cause and fix|test|
|---|---|---|
|Beside a journal that could not be applied, every long read of another slot failed.|Since [4207](4207-two-scripts-in-one-lane.md) its snapshot is of the journal's view. But its fetches passed the journal, and looked for the snapshot in the lane. They now go to the view too.|`a_slot_is_read_though_its_journal_is_left_in_a_stripe_that_refuses_writes`|
|With no spare host left, a cache was evicted to make room for a rebuild that had nowhere to go.|[4218](4218-a-full-cache-left-no-room-to-rebuild.md) did not count the hosts. Now it does.|`a_cache_with_no_spare_host_left_keeps_its_pages`|
