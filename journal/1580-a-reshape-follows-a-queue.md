# 1580 A reshape follows a queue

Subject: map. State: current.

The copy of a list or a stream follows its edits, so a long queue in use no longer keeps its slots closed while it is copied.

**Found by** a tester of racks and reshapes (a model), as racks-2.

**How it showed.** A stream of 3 million entries got ten `XADD`s a second during `set code`. Another key of its slot could not be read for 1, 1, 1, 1, 2, 4 and 8 s, and the command failed.

**Cause.** Only hashes, sets and sorted sets logged which members changed. Any edit of a sequence logged the whole key, and a large key that changes as a whole is copied once its batch is closed.

**Fix.** Each edit of a large sequence logs the ranks that it replaced, or the keys of the side table that it changed. The source merges those into a diff without contents (`keyspace/src/sequence_copy`). The first copy is only the first hunk of that diff, so an edit in the middle of it needs no rule of its own.

- Ranks are right only if each edit is noted exactly once. The change log was never rolled back, which did no harm while it only named things. It now commits with its transaction. Dry runs and looks back have no log.
- Each side checks its length against the diff before every patch. A source that differs begins again, and a target that differs never saves the patch.
- Entries, state and side table travel as they are stored. The older pieces give groups and consumers new numbers, so a key of the side table would have meant something else in the target.
- Patches are new in protocol version 3. A source with an older target sends pieces, as before.
- A sequence keeps its batch open until its copy has caught up, or has sent four times its first length. Without that bound, clients that outpace the copy would hold the reshape up for good.

The tester's case now ends with no gap of over 0.6 s, which is the least that it reports.

**Not taken.** Logging only the two ends is simpler, but queues also use `LREM` and `XDEL`. Sending the edits themselves would need a snapshot to start from, and memory for every element that is pushed meanwhile.

**A wrong guess.** At first only a sequence of over 1 MiB kept its batch open. By reading, many busy queues just under that size would then all have been copied with their slots closed. The bound is now one piece.

**What is left.** A copy begins again if its key is replaced, if it differs in over 2,048 places, or if over 4,096 entries of the side table go at once. A sequence that is longer than a piece at two such beginnings waits for the closure, as other replaced values do ([1080](1080-a-reshape-beside-large-values.md)).

**Cost.** An edit of a large sequence asks whether its lane has a log. The stored form of a stream is now part of the protocol too.

**Tests.** `a_copy_follows_a_list`, `a_copy_follows_a_stream_and_its_groups`, `long_queues_that_keep_changing_are_copied_before_their_slots_close`, `queues_that_are_edited_throughout_a_reshape_answer_as_they_do_without_one`.
