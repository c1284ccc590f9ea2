# 872 What a connection keeps

Subject: speed. State: current.

Between requests a client has no buffer, and its TLS 1.3 session is only its keys.

**The problem.** Each of 5,000 clients is heard from so seldom that all its state has left the CPU's cache. A request visited two hash tables of connections, the client's own two buffers, and with TLS several buffers of rustls's, which also allocates for each record.
TLS at 16 deep had also fallen from 0.72 of Valkey to 0.48, since [258](258-tls-clients-within-the-bound.md) gave each 8 KiB a system call of its own.

## The changes

- **A pool of warm buffers.** A connection borrows one for a request, and gives it back when that is empty. The pool has at most 2 MiB, or a quarter of the clients' share, and counts among their buffers. It frees what has gone unused for a second.
- **Slabs.** A connection's id holds its index, in the node and in the driver. Ids still rise, and are never reused. The node's slab holds boxes, or one late client would keep a crowd's memory.
- **Prefetches.** The driver knows which clients come next, and fetches eight at a time. A session's keys are fetched while the kernel receives.
- **A session of keys.** rustls runs the handshake through its unbuffered interface, a record at a time, and then hands over the keys through its kernel interface. We frame records, `ring` seals them, and rustls derives each new key. A session takes 4 KiB with its connection, where it took 10.
- **Records are taken back.** A write seals up to eight records of 8 KiB. If the socket takes only some, the rest are dropped and their sequence numbers used again. No byte of them has left the process, so no nonce is seen twice. A stalled client thus holds one record outside the ledger, as before, and a pipeline's replies take one call.

TLS 1.2 stays inside rustls, one record at a time. So do connections between nodes, since only rustls's buffered connection gives the channel binding.

|option|verdict|
|---|---|
|Extract the keys from the buffered connection, as a prototype did.|No key can be updated then, and a client that asks for that would be closed.|
|Use rustls's own encrypters.|They allocate for each record.|
|Keep all that a full socket leaves, and charge the ledger.|The prototype held 64 KiB for each stalled client. Taking records back needs no charge.|
|The kernel's TLS.|The test machines lack it.|

## Figures

CPU for a request, in µs, with parities, over loopback. 77% reads of 100 B to 4 KB. Medians of three alternating rounds. Other changes to the request path since 0.1.0 are in every column but that one.

|quiet Zen 3, six masters, no TLS|Valkey|0.1.0|now|without the pool|without prefetches|
|---|---|---|---|---|---|
|5,000 connections|22.0|26.5|23.2|24.6|22.6|
|of which in user space|5.3|9.6|7.1|8.6|7.2|
|over Valkey, with the range||0.84 (0.77–0.86)|0.98 (0.85–0.99)|0.90 (0.90–0.91)|0.94 (0.87–0.98)|
|100 connections, 16 deep|3.1|6.4|5.8|6.0|6.1|

The pool gains 1.4 µs. The prefetches gain nothing that shows on one thread, and about a tenth [with I/O threads](873-io-threads.md). The slab was not timed alone.

|shared Zen 5, two masters, TLS|Valkey|0.1.0|now|over Valkey|
|---|---|---|---|---|
|5,000 connections|23.2|26.5|19.9|1.14 (1.09–1.36), from 0.87|
|100 connections, 16 deep|3.7|6.7|5.7|0.60 (0.58–0.70), from 0.54|
|packets for a request there|0.16|0.27|0.15||

On the quiet Zen 3 with three masters, TLS took 22.8 µs against 0.1.0's 27.4. The run that was to time the session of keys alone, beside Valkey on one thread, ran out of time while its clients connected.

**The goals are 1.0 without TLS, and 1.5 with it. Neither is met.** With TLS the packets are won back, but not the ratio of 0.72 at 16 deep, where commands and lanes are the cost.

**The roofline.** The kernel takes 16 of the 23 µs, and a bare server that only waits for two peers reaches 1.1 to 1.3 times Valkey. TLS now adds at most 2 µs for us. So 1.5 with TLS needs a machine where Valkey pays about 12 µs for its own. It paid 7 in an earlier study.

## Tests

`crates/auth/tests/client_session` carries both streams through every suite, with short reads, full sockets and key updates. Its fuzzer encrypts arbitrary records properly, and gives them to our session and to rustls's connection, which must agree on the plaintext and the verdict.
The only difference that it allows is that we refuse a stray handshake message at its first bytes, where rustls waits for its end.
Two runs with coverage, of 36,000 inputs in all, found no other.
