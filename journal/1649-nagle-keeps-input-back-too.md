# 1649 Nagle keeps input back too

Subject: clients. Kind: bug. State: current.

Input that has waited for an acknowledgement is suspect only until it has run, and a slow reply no longer switches the test off.

**Found** by a tester of these fixes (a model), as third-clients-1. [1640](1640-a-late-close-waits-for-its-acknowledgement.md) caused it, and no release had it.

**How it showed.** A socket with no `TCP_NODELAY` idled, sent two writes, and read their replies. It then sent a third and closed, and that was dropped every time.

**The cause.** Nagle's algorithm holds a second small send until the first is acknowledged. 1640 took that for a loss, and suspected the connection for 0.2 s, even after its probe had found the client there.

**The fix.** That evidence ends with the input that gave it. A close sends all that Nagle holds, so a close is never kept back by it.

The same tester found a gap on the other side, as third-clients-3. After a reply that took over 40 ms, as a `BLPOP`'s does, TCP acknowledges the next request at once, so its close could not be timed. The server now turns the delay on again with such a reply.

**Cost.** One system call for each slow reply.

**Tests.** `a_client_whose_kernel_has_kept_a_request_back_may_write_and_close_next`. In the other tests of `short_outages.rs`, one lost write now follows a `BLPOP`.
