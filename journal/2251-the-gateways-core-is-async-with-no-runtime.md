# 2251 The gateway's core is async, with no runtime

Subject: clients. State: current.

The gateway's logic is a crate with no socket, clock or thread, whose sessions stay `async` functions on an executor of its own, and the simulator runs it.

**Problem.** The gateway was 6,000 lines on Tokio's sockets and timers, so only tests of real processes could run it. Tickets were about to make it send writes again, and the races of that are what a simulator finds.

**Options.**

|option|verdict|
|---|---|
|Write each session and link again as an enum of states.|The points at which they wait, of some 200 `await`s, would each become a state, by hand. It would gain nothing that a test can see, and risk every rule that the old tests pin.|
|Make the code generic over sockets and clocks, and give it fakes.|The least change. But each task would still do its own I/O, so no driver could batch it, and the simulator would need a runtime.|
|Keep the `async` functions, and put buffers, timers and a run queue under them.|Chosen. The compiler writes the state machines, and the outside is `handle_*` and `poll_*`, as for a node.|

**How it works.** A driver reads every ready socket into the core's buffers, calls `handle_turn` with the time, and then writes. `FuturesUnordered` runs the tasks in the order of their waking. Tokio's channels and `select!` remain, as they need no runtime. Every `select!` is `biased`, since the plain one draws from the thread's random numbers. The guards' questions to the kernel go through one trait.

The 88 real tests of the gateway passed on the new core unchanged, at the first run.

**For later speed.** The real driver is about 500 lines, and can be replaced by one on `io_uring` or plain `epoll` without a change to the core. A request still allocates its part, its reply and a channel for each shipment. Those are in `caller.rs` and `link.rs`.

**In the simulator,** one seed in eleven has a gateway with three pipelining clients. Nobody shares their keys, so each reply has exactly one right value. Besides the nodes' faults, its links are reset, its replies lost, and it is paused. A script also plays two failures at a time, and allows no error at all. It catches both planted bugs.

Its first runs found two bugs. One was new ([2253](2253-a-gateway-gives-every-write-a-ticket.md), on `ASK`). The other was old: a transaction that a node had refused as it was queued could hand its client the internal `LONGREQUEST`.

**A wrong guess.** The script at first missed the planted bug about reads in 40 seeds. Bursts of load woke the other clients but not the gateway's, so its faults met almost no request in flight.

**Not simulated:** the gateway's own end, subscribers, marks of watches, TLS, and the kernel's evidence about a client's path.
