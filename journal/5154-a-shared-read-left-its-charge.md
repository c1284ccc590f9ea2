# 5154 A shared read left its charge behind

Subject: memory. Kind: bug. State: current.

**Found by** fronts8-7. 400 clients read one value of 500 KB in turn, and a gateway with `--buffers 64MiB` closed 269 of them.

**Cause.** A reply is charged to its client while it arrives. Of the three ways in which a wait for it can end, only one took the charge back. A broken link left it too, and two links of one client overwrote each other's.

**Fix.** The waiter holds its own charge, and gives it back however it ends.

**Test.** `shared_reads_of_a_long_value_leave_no_charge_behind`.
