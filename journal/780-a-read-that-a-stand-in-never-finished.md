# 780 A read that a stand-in never finished

Subject: rebuilding. Kind: bug. State: current.

A large read may use private memory when the tmpfs is full, and is refused with its cause when the node's memory is.

**Problem.** [246](246-a-stand-in-needs-no-room.md) left this open. A stand-in with no room for its lane is a cache, and a request needs all its pages at once. If it needed more than the cache and the node's room,
its first pages were dropped before its last had come. The client got `TRYAGAIN` every 1.5 s for ever, and each try emptied the caches of every other reader. Three causes hid behind that one symptom.

|cause|cure|
|---|---|
|The tmpfs was full, though the node had memory.|Pages that need not outlive the process already had a way into private memory, for heirs ([247](247-an-heir-aborted-when-its-tmpfs-filled.md)). A cache now takes that way for a large read, once it has four fifths of the tmpfs's room. That adds 32 MiB.|
|Other readers filled the caches, and the largest cache was dropped first. That was the one that the large read had nearly filled.|Each try that stops for a page tells how much memory its pages take. The lane of the largest such read is dropped last.|
|The read does not fit `--memory`.|It gets `OOM`, with the advice to ask for less, as soon as it has asked for that many pages. Those are not decoded. Every key can still be read, in smaller requests.|

**Options for the third cause.** All were reasoned, and none was built.

- *Let the node pass its memory for one request.* The kernel may then kill it, which is one more failure in a stripe that has already lost a host. No read is worth that.
- *Keep a lane's room free on every node.* Every cluster would pay for a state that takes a full cluster, two repaired deaths, no spare host and a third death.
- *Borrow what the ledger leaves unspent.* By arithmetic that is 1 GB on a node of 16 GB, whose cache of 256 MiB already holds about all that a request can touch in its 25 ms. On a node of 128 MiB it is nothing.
- *Keep only the bytes that the request has read.* Scattered small keys would take a fiftieth of the memory. But it is a second way to read a lane, and a script can still read more than a small node has.

So a limit remains, beside the one that a reply may take a 64th of `--memory`. A request may touch a 16th.

**Two wrong guesses.** The refusal first compared only the read's own pages with the room, and the test still never ended. The scrub fills the same cache, so the cache was dropped just before the read alone had passed the limit.
Halving the limit would have refused reads that used to finish. Instead, once a read has lost its pages twice, reads of nearly that size are refused for 10 s.

The known bug's test went on failing after the first cure. Its simulated node stalls at random, so a read of 100 keys that had all its pages now ran out of CPU time. The test switches those stalls off, and still fails without the cure.

**Tests.** `a_read_that_is_larger_than_a_stand_ins_cache_and_its_tmpfs_finishes`, `a_read_that_cannot_fit_a_stand_ins_memory_is_refused_and_its_keys_are_read_in_parts`.
