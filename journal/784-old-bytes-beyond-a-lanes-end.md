# 784 Old bytes beyond a lane's end

Subject: files. State: current.

A lane zeroes its reserved room as it grows into it.

**How it showed.** In the recorded check's episode `old-pages`, five scrubs in a row each found new damage. Release 0.1.0 did the same in one run of three. Nothing was lost or answered wrongly.

**Cause.** A lane's file has room beyond the lane's end, which was taken to be zeros. An old copy of a longer lane leaves bytes there, and no check reads them. They became damaged pages when the lane grew, which could be after a scrub had called every page sound.

**Fix.** Growth zeroes the room that was already allocated. Those pages are about to be written anyway. Having the scrub read the room would still leave the time until the next scrub.

**Test.** `a_lane_grows_by_zeros_whatever_has_been_copied_into_its_reserved_room`.
