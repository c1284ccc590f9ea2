# 4215 A lane counted its raw bytes in 32 bits

Subject: memory. Kind: bug. State: current.

**Found by** core9-2. Sets of similar members take far less than their bytes, so a lane of 280 MiB had over 4 GiB of them. Requests for its other keys then panicked for good.

**Cause.** The header's count wrapped, and the next removal of a key took it below zero.

**Fix.** The header has no spare bytes. But what users see is that count plus the bytes saved by compression, which has 64 bits. So each carry goes there, and the format stays. A lane whose count has wrapped in 0.4.0 works again, and shows 4 GiB too little until it has shrunk. One collection is refused with `OOM` at 4 GiB of members.

**Test.** `the_raw_bytes_of_a_lane_can_pass_four_gib_and_fall_again`.
