# 530 A restart just after a parity was mended

Subject: protocol. Kind: bug. State: current.

The directory is marked before the checksums are mended.

**How it showed.** In the simulator, old pages and checksums were copied under a parity. It took one write and was restarted. Two other holders died 8 s later, and some pages could not be decoded.

**Cause.** The write made it mend the file of checksums, which was the only sign of damage. The file `scrub` ([506](506-a-restart-ended-a-hurried-scrub.md)) was made only with the next statistics, up to a second later.
The test of 506 asked for statistics until the scrub had begun, and so never fell into that second.

**Fix.** A parity makes that file before it mends a checksum. The node does not remove it while a parity has mended some that are not yet counted.

**Cost.** If the parity leaves the node within that second, the file stays, and the next process scrubs once for nothing.

A node with no descriptor or inode left could not make the file, which [562](562-no-descriptor-to-mark-a-scrub.md) has fixed.

**Tests.** `a_parity_that_is_restarted_as_soon_as_it_has_mended_its_checksums_hurries_its_scrub`. Two that passed before cover more of 506: `a_parity_hurries_its_scrub_with_no_controller`, `a_parity_that_is_replaced_during_its_hurried_scrub_goes_on_when_it_is_back`.
