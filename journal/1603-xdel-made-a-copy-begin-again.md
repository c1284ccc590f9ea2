# 1603 `XDEL` made a stream's copy begin again

Subject: map. Kind: bug. State: current.

A change of a long stream's state is now logged as that alone, so deleting finished jobs no longer keeps slots closed in a reshape.

**Found by** a tester of queues (a model), as queues-1.

**How it showed.** A stream of 3 million entries got ten `XDEL`s a second during `set code`. Its slots were closed for 1, 2, 4 and 8 s, and the command failed.

**Cause.** `XDEL` and `XSETID` end by writing the stream's state. That was the one edit which [1580](1580-a-reshape-follows-a-queue.md) had not described, so it logged the whole key. The model test allowed one patch in four to begin again, which hid it.

**Fix.** `set_state` describes itself, like every other edit. It costs nothing.

**Test.** `no_edit_of_a_long_stream_makes_its_copy_begin_again`, which allows none.
