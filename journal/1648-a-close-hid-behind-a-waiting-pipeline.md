# 1648 A close hid behind a waiting pipeline

Subject: clients. State: current.

A node reads on behind any request that is stuck, so that it sees its client time out and close.

**Found** by a tester of nodes and gateways (a model), as doors-8 and doors-9. [1550](1550-a-long-write-of-a-half-closed-client.md) had widened the first, and 0.2.0 has the second.

**How it showed.** A pipeline of 2 MB waited for seconds, behind its own long read or another client's lock. Its client timed out, closed and wrote again. The pipeline then ran, and undid that write.

**The cause.** The node read only 256 KiB ahead, and the close was behind the rest. [1362](1362-a-waiter-is-read-to-its-close.md) and [1641](1641-the-start-of-a-late-pipeline-ran.md) had each mended that for one kind of wait.

**The fix.** One rule now covers requests in slices, locks, pauses, and any other wait of 50 ms, as at a gateway. The node reads up to 64 MiB, while it has the room.
The tester's suggestion was to probe after such a wait. That needs the same reading, and would take a close that had been there all along for a timeout.

**What is left.** An overloaded node does not read on behind ordinary waits, since unread input is what slows a bulk load. Nor does a node whose buffers are full.

**Cost.** Buffers fill further during a failover.

**Test.** `a_long_pipeline_that_has_timed_out_at_its_node_undoes_nothing`.
