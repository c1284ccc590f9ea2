# 1819 A flip in one log cost another lane

Subject: files. Kind: bug. State: current.

One flipped bit in a lane's log could make a restarted node drop a different, sound lane.

**Found by** the property test `a_damaged_log_never_panics_and_never_vouches_for_a_wrong_page`, which had passed many times before. 0.2.0 has the same code.

**Cause.** A log names the slot in which the directory counts its commits, and no checksum covers that number. With a flip, the first lane took the second's slot. The second found it taken, and counted as damaged.

|option|verdict|
|---|---|
|Put the number under a checksum.|Exact, but a new format of the files.|
|Prefer the lane whose count agrees with the slot.|Two lanes can have the same count.|
|Judge both by what the slot held at the start, and give the second a free one.|Chosen. Old files of a slot's former lane are still behind its count.|

The flipped lane is compared with the wrong count, as before. That matters only if its files are old as well.

**Test.** `no_flip_in_the_header_of_a_log_costs_another_lane`.
