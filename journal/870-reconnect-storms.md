# 870 Reconnect storms

Subject: overload. State: current.

A client's TLS handshake runs on other threads, late connections share one turn, and none is begun for a client that has hung up.

**The problem.** After a restart, 5,000 game servers dial a node within a second, and each allows a second for its dial and handshake. With an RSA certificate they were all back after 17 s. Of 9,800 connections, nine were open after 25 s.
The queue served newest first only within one address. With thousands of addresses a round of them all took longer than a second, so each signature was made for a client that had gone. Meanwhile the signatures ran on the thread that serves requests.

## The design

1. **Late sources share one turn.** A source whose newest connection has waited 0.5 s gives its connections to one common queue, which is one more source in the round, and is served newest first.
2. **A connection that has hung up gets no handshake.** The poller has shown that already, so it costs no call.
3. **Up to three threads do every step of a handshake.** They are [the I/O threads' mechanism](873-io-threads.md), with one job in a batch. At 32 jobs a thread, newcomers wait in the kernel, where they take no memory and can still be passed over.
4. **Handshakes under way alternate with newcomers.** They used to wait for the whole round again at each step.
5. **`--max-clients` is 50,000**, or what memory and open files allow. The old 10,000 gave each game server two connections.

The guide now makes an ECDSA certificate.

## Figures

Go clients, each with its own address, a timeout of 1 s and a new dial 0.1 s later. The machine was quiet, with Zen 3 cores. The first two columns are from an earlier study, on another machine.

|seconds until all are back|0.1.0|closing late connections|now, on one core|now, on the four cores of `server`|
|---|---|---|---|---|
|5,000, RSA|17.2|5.0|5.2, 5.3|1.7|
|9,800, RSA|never|13.9||3.1|
|9,800, ECDSA|1.8||2.8||

**A client that was connected throughout still waited 35 to 220 ms for a `PING`**, though no handshake ran on its thread. One cause was the kernel's table of descriptors. It doubles as clients arrive, and if threads share it, each doubling waits for a grace period of RCU.
A small program that opened 10,000 files beside a second thread stalled eight times, for 22 to 40 ms. A node now grows the table once, before it starts any thread, and that program then never stalled for over 0.1 ms. Such a stall is long enough for peers to suspect the node.
After the change, on a shared machine, the longest wait was 23 ms with RSA, and still 126 ms with 9,800 ECDSA clients. That one may be the Go process's own, which was then short of CPU.

**The goal of 3 s is met on four cores, and missed on one with RSA.** There the core is busy throughout, and the signature is over half of its time. 5,000 signatures at 0.6 ms are 3 s by themselves.
The 9,800 with ECDSA take longer than in the study because the machines differ. One after the other on a shared Zen 5, 0.1.0 took 2.4 s and this build 2.2 s.

|option|verdict|
|---|---|
|Close a late connection.|It tells a client with a longer timeout to dial again, and after a pause of the node it closes everyone.|
|Serve late connections only when no other waits.|One standing flood would starve a client that became late in a pause.|
|Queue the hellos at the threads, with their own order.|Each would hold a session. A small node allows 256 of those, and would evict handshakes that it had already signed.|
|Sign RSA with `aws-lc-rs`.|0.29 ms against ring's 0.68 on a busy Zen 5. That needs AVX-512 IFMA, which Zen 3 lacks. It would add a second library of cryptography, 2.7 MB and 90 CPU seconds to each clean build. Not taken then: see [1021](1021-rsa-signatures.md).|
|Session tickets.|They would not outlive the restart, and Go's clients keep none by default.|

**What failed.** The first version moved a late source's connections one at a time. The common queue's turn then came before the newest had been moved, and an old test of the order caught that.

**A cost.** These threads share the sockets, so one of them could keep a killed node's ports open while it frees the memory. A node that starts any therefore leaves its memory to a child, as a node with a state directory does ([084](084-a-restart-with-no-takeover.md)).

Handshakes between nodes stay on the event loop. [871](871-a-failover-dials-nobody.md) takes them out of failovers.
