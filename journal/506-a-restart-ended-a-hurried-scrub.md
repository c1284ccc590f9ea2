# 506 A restart ended a hurried scrub

Subject: protocol. Kind: bug. State: current.

The state directory says that one is due.

**How it showed.** In the simulator, old pages and checksums were copied under a parity ([332](332-old-files-under-a-living-node.md)). Its node found that, began to scrub at full speed, and was restarted.
Two other holders died 8 s later, and some pages could not be decoded.

**Cause.** The node had mended the checksums in the file, so the next process saw no sign of damage, and left the old pages to the slow scrub. A parity that was away for a while dropped out of the hurried scrub too.

**Fix.** A node remembers the parities that it suspects until each has been scrubbed to its end, and hurries any that comes back. Meanwhile its directory has the empty file `scrub`. A process that finds that suspects all its lanes.

**Cost.** After such a restart the scrub begins at the first page, for all the node's parities.

The file was at first made up to a second late, which [530](530-a-restart-just-after-a-parity-was-mended.md) has fixed.

**Test.** `a_parity_that_is_restarted_during_its_hurried_scrub_begins_it_again`.
