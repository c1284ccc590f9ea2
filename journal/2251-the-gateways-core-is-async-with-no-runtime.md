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

**Cost.** These are the gateway's microseconds of CPU for a request, with one thread, 50 clients and 100-byte values. The two builds took turns on a busy machine. 0.3.0 had link-time optimization and the new build had none, so the core's own share of the difference is not known.

|request|0.3.0, median (worst)|new|
|---|---|---|
|`GET`, no pipeline, 5 runs|11.3 (12.8)|11.6 (12.3)|
|`GET`, pipelines of 16, 5 runs|1.53 (1.65)|1.93 (1.98)|
|`SET` with no ticket, pipelines of 16, 5 runs|1.75 (1.85)|2.00 (2.20)|
|`INCR` with a ticket, no pipeline, 4 runs|24.0 (25.0)|24.4 (29.0)|
|`INCR` with a ticket, pipelines of 16, 4 runs|2.3 (2.5)|3.6 (3.8)|

So pipelines cost more than they did. The suspects are one more copy of the input, a larger `Part`, and a further allocation for each try. The profile is flat: the kernel has 37%, and no function of the gateway over 5%.
With tickets, `redis-benchmark`'s `SET` ran at a third of its former rate. That misleads: it writes the same value again, which without a receipt changes nothing, and so waits for no parity.

**For later speed.** The real driver is about 500 lines, and can be replaced by one on `io_uring` or plain `epoll` without a change to the core. A request still allocates its part, its reply and a channel for each shipment. Those are in `caller.rs` and `link.rs`.

**In the simulator,** one seed in eleven has a gateway with three pipelining clients. Nobody shares their keys, so each reply has exactly one right value. Besides the nodes' faults, its links are reset, its replies lost, and it is paused. A script also plays two failures at a time, and allows no error at all. It catches both planted bugs.

Its first runs found two bugs. One was new ([2253](2253-a-gateway-gives-every-write-a-ticket.md), on `ASK`). The other was old: a transaction that a node had refused as it was queued could hand its client the internal `LONGREQUEST`.

**A wrong guess.** The script at first missed the planted bug about reads in 40 seeds. Bursts of load woke the other clients but not the gateway's, so its faults met almost no request in flight.

**Not simulated:** the gateway's own end, subscribers, marks of watches, TLS, and the kernel's evidence about a client's path.
