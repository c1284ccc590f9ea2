# 1333 A pipeline's reads ran out of order

Subject: clients. Kind: bug. State: current.

When a gateway sends a read again, it sends the later reads of that slot again too.

**Found** by a tester of the mended gateway (a model), as mended-gateway-1, with no fault. `LRANGE` gave 100,002 elements, and the `LLEN` behind it 100,001.

**Cause.** The gateway let a read follow a later read. That was wrong but rare, until journal/1320 made every long read come a second time.

**Options.** To send every pipeline of reads as a batch would take them all off the node's quick path. To repeat the later reads costs only in the rare case, and also covers a read that fails after they have run.

**Test.** `a_read_that_has_overtaken_a_long_one_runs_again_behind_it`.
