# 1648 A close hid behind a waiting pipeline

Subject: clients. Kind: bug. State: current.

A node reads on behind any request that is stuck, so that it sees its client time out and close.

**Found** by a tester of nodes and gateways (a model), as doors-8 and doors-9. [1550](1550-a-long-write-of-a-half-closed-client.md) had widened the first, and 0.2.0 has the second.

**How it showed.** A pipeline of 2 MB waited for seconds, behind its own long read or another client's lock. Its client timed out, closed and wrote again. The pipeline then ran, and undid that write.

**The cause.** The node read only 256 KiB ahead, and the close was behind the rest. [1362](1362-a-waiter-is-read-to-its-close.md) and [1641](1641-the-start-of-a-late-pipeline-ran.md) had each mended that for one kind of wait.

**The fix.** One rule now covers requests in slices, locks, pauses, and any other wait of 50 ms, as at a gateway. The node reads up to 64 MiB, while it has the room.
The tester's suggestion was to probe after such a wait. That needs the same reading, and would take a close that had been there all along for a timeout.

**What is left.** An overloaded node does not read on behind ordinary waits, since unread input is what slows a bulk load. Nor does a node whose buffers are full.

**Cost.** Buffers fill further during a failover.

**Test.** `a_long_pipeline_that_has_timed_out_at_its_node_undoes_nothing`.

## A close within 0.2 s

A tester of large values (a model) found two more, as values-1. Release 0.2.0 has both.

- A blocking pop waited for a lock, its client closed, and the member was popped for nobody. That wait now counts as any other of a blocking command: `nothing_is_popped_for_a_client_that_has_closed_while_its_request_was_held`.
- A client with a timeout of 0.1 s closed, and its write ran after a long request, undoing a later one. The same bytes may come from a client that wants no reply, so the write cannot be dropped. Valkey runs it in its order, since a long request there holds up everyone. To do that, a node would have to lock the keys of every request that is still in a waiting connection's input. That was not built, and it is a known issue.
