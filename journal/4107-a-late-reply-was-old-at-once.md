# 4107 A late reply was old at once

Subject: clients. Kind: bug. State: current.

A long reply was dated by its number, so that of a pop which had waited 10 s was dropped as it was saved.

**Found** by tickets8-1: a worker got `DONE` after a failover, and its job was gone.

**Cause.** Only a request that had left a note was pinned, and the first note came after 15 s.

**Fix.** The long reply of any request that runs over a second after its number is pinned, and so dated by its run.

**Cost.** Such a receipt takes two slots.

**Test.** `a_long_reply_is_as_old_as_its_run_and_not_as_its_number`.
