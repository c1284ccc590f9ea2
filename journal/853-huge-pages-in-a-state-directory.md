# 853 Huge pages in a state directory

Subject: speed. State: current.

A thread collapses each full 2 MiB of a lane's file into a huge page, under a lock that the lane takes before it shrinks or ends.

**Problem.** A write touches about 11 small pages at its owner and 9 at each parity, nearly all at random, and each costs a walk of the page tables. Lanes in private memory got huge pages ([028](028-waiting-for-memory.md)), but those in files never did.

|option|why not|
|---|---|
|Mount the tmpfs with `huge=within_size`.|Every operator would have to, and a lane's last huge page would be partly empty.|
|`MADV_COLLAPSE` in the event loop.|It copies 2 MiB, and may wait for the kernel to compact its memory.|
|A queue of bare addresses for another thread, as in the prototype.|An address can outlive its lane. A sparse lane that was then mapped there would be given memory that no ledger counts, and so would a lane that had shrunk.|
|A queue that holds the mapping.|That covers the end of a lane, but not a shrink.|
|**A request that shares a locked bound with its lane.**|Chosen. The thread holds the lock for one collapse. The lane takes it only to shrink into what it has offered, or to end, and so waits for one collapse at most.|

Only whole lanes ask, and only for what has its room, less their last sixteenth. So it takes no memory, and saves 4 KiB of page table for each 2 MiB. It needs Linux 6.7, which aligns the mapping. On an older kernel, or with no huge page to spare, a lane keeps its small pages.

In the runs of [857](857-the-write-path-step-by-step.md), 16,604 collapses succeeded and none failed. Their effect on a machine whose memory is fragmented was not measured.

**Test.** `a_request_is_served_only_for_what_its_lane_still_has`.
