# 943 Frames that are written once

Subject: speed. State: current.

A frame's checksum is made as its deltas are written, no delta is hashed twice, and a busy link keeps its buffer.

**Problem.** A profile by line showed four wastes between the commit and the socket. The times are for a `SET`, under the profiler, on a shared machine.

|waste|cost|now|
|---|---|---|
|Sealing a frame stepped over its deltas again, and each header had left the cache.|0.10 µs|The checksum takes in each message's fields as they are written.|
|[One hash for a delta](852-hashing-a-line-at-a-time.md) held only up to a frame's first message of another kind. But a stable mark is sent when an acknowledgement comes, and so often began the next frame.|up to two more hashes of each delta, on each link|A stable mark has a fixed layout, and takes the short way. Any other message ends its frame if a delta follows, for 28 bytes.|
|Each link's buffer was freed once a second, and grew again by doubling.|about 0.02 page faults|It is freed only if under a quarter of it was used in that second, or if the links pass their share of memory. So an idle link frees it one second later.|
|The window had an entry for each delta.|0.02 µs|It has one for each frame, which is what is acknowledged.|

Headers and the log's slots were also built on the stack by narrow stores, and then copied by wide loads. Such a load waits for every earlier store, and so for the cache misses of the log's record. Those lines had 0.2 µs of samples. They are now packed in registers, though part of that wait has only moved.

**What failed.** Moving a link's unacknowledged bytes to the front of its buffer less often gained nothing, as in [857](857-the-write-path-step-by-step.md): 13.47 ± 0.21 µs against 13.62 ± 0.25.

**Tests.** `routine_messages_keep_their_order_among_others_and_follow_none_in_a_frame`, `no_flipped_bit_passes_in_a_frame_of_deltas_and_other_messages`, and `a_link_keeps_its_buffer_while_it_is_busy_and_no_longer`.
