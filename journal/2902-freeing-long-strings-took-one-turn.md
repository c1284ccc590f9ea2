# 2902 Freeing a script's long strings took one turn

Subject: clients. Kind: bug. State: current.

A script that had made hundreds of long strings freed them all in one turn of 58 to 87 ms.

**Found by** the hostile fuzzer's seed 2, in seven runs of eight. The request that it named had nothing to do with it: a profile showed the remains of an earlier script being freed.

**Cause.** The interpreter let its host rest after each 1,024 items, whatever their size. The kernel takes back each long string's pages at once.

**Fix.** It also rests after each mebibyte that it has freed.

**Test.** `hostile_requests_crash_stall_and_bloat_no_node`.
