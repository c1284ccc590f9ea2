# 205 A start on a tight tmpfs deleted a layer

Subject: files. Kind: bug. State: current.

The holes of a sparse file stay holes.

**How it showed.** An owner paused, and its heir took writes and restarted with 2 MiB free. After two deaths the paused owner had no way back.

**Cause.** A start filled out the holes of a layer's sparse file, and took "no room" for "incomplete".

**Fix.** The holes stay. Whoever sends pages copies those that have room, and zeros for the rest. If a start lacks room that it does need, it fails and removes nothing.

**Cost.** Two system calls at a start for each run of pages in a layer.

**Test.** `an_heir_with_no_room_serves_every_read_and_is_still_a_layer_after_a_restart`.
