# 210 A repaired checksum cost the lane

Subject: protocol. Kind: bug. State: current.

The digest of the checksums is counted again.

**How it showed.** A bit flipped in a checksum, and a scrub repaired it. The next start deleted that lane as damaged.

**Cause.** The digest that ties a log to its checksums is kept by differences. It took in the repair and not the flip.

**Fix.** The digest is counted again at the end of a turn that has found damage. It is also counted every few seconds in every lane, dormant ones too, so a flip that nothing has noticed soon costs only its page.

The simulator later found one more way: the digest had taken a flip in, and the parity then shrank past that page before a scrub came to it. So it is also counted again when checksums that are not zeros are cut off.

**Cost.** Each node reads at most 40 KiB of checksums a second for each lane. A flip in the last moments before a start, or while no process runs, still costs its lane, as one failure.

**Tests.** `a_checksum_that_has_been_repaired_costs_no_lane_at_the_next_start`, `a_checksum_that_flips_in_a_dormant_lane_soon_costs_only_its_page`, `a_flipped_checksum_that_a_parity_has_cut_off_costs_no_lane_at_the_next_start`. The simulator now flips bits of checksums too.
