# 1852 A request with no buffer is refused

Subject: memory. Kind: bug. State: current.

A long request that does not fit among the clients' buffers gets `OOM`, and its connection stays open.

**Who found it.** A tester of values (a model), as a lead.

**How it showed.** At 160 MiB, four clients that each wrote 8 MiB at once were closed with no reply.

**Cause.** A request cannot run until all of it has come. Once the buffers passed a sixteenth of the memory, the node's only means was to close the largest.

## The fix

The node first drops long requests that are still arriving, largest first. It follows the rest of such a request by its headers, and keeps none of it. A short stand-in takes its place in the input, and is answered as an unknown command is: in order, and aborting its transaction. Nothing else ever sees the bytes of the value, so none can be taken for a request.

Two other ways were weighed and not built:

- **Leaving the request in its socket until there is room.** A client that stalls in its turn would hold up all others, which takes timers. And a write that waits unread can run after its client has given up.
- **An error and a close.** The client is still sending, and would get a reset in place of the error.

A client whose replies are off is still closed, and so is a `STRIPEWELL` request, on which later ones may depend. So are clients whose whole requests or replies fill the buffers.

**Tests.** `long_requests_that_do_not_fit_together_are_answered_and_keep_their_connections`, `a_request_that_outgrows_the_buffers_aborts_its_transaction`, `the_end_is_found_however_the_request_is_cut`. The first two failed on the earlier program. At a gateway, the same writes had got `UNCERTAIN`, and now get `OOM`.

**Cost.** One branch for each read of a client's socket, and 8 B for each connection.
