# 048 Parts that own their state

Subject: code. State: current.

Parts own their state, and talk through an outbox.

**Problem.** A reading of the code found that the parts of `Node` borrowed each other. The links were a parameter of 17 functions
of the lanes. The node's id and CPU load lived in the links, and the prefetch queue in the rate limiter. The lane table was also four
schedulers, with its methods in eight files. Timeouts depended on each other across crates, and only comments said so. Each request was parsed twice.

## The outbox

| option | verdict |
|---|---|
| Lanes return a list of messages | Not built. A delta borrows the transaction's buffer, so it would be copied into the list and again into its stream. |
| Lanes take a trait object for the links | Not built. It hides the borrow and does not remove it. |
| **The outbox holds the sending half of each stream** | Chosen. A delta is encoded once, into the bytes that go to the socket. |

The lanes own the outbox, so a request borrows only the lanes. The transport is lent the outbox to drain it and to record
acknowledgements. The price is a second hash lookup wherever the transport needs both halves of a link.

To show that behaviour had not changed, we compared the simulator's digest of every byte sent, with its time. It was the same for
each of 1,000 seeds before and after the split, and for each of 600 before and after parsing once.

One buffer is still taken out and put back: a peer connection's partial input. A message in it can bring a map that closes that very connection.

**A bug that the move uncovered.** A node asks one peer a tick for its map. The line that cleared that flag had been lost in 2f76e3c,
so a node asked once in its life, and afterwards depended on a controller. No test had noticed. One now does.

## Parsing once

The look ahead that prefetches keys keeps each request's words, command, slot and key hash, in one buffer for all clients. A buffer
for each connection would have cost memory on idle ones. Inline requests are still parsed twice, and the keys of a command that has
several are still hashed twice. The dry run still parses for itself: it runs only while a lane is being rebuilt.

Instructions a request, under callgrind, for a 16-byte key and a 100-byte value in a 2+1 stripe, including the parity's work
(`crates/node/examples/request_instructions.rs`):

| | `GET`, 16 deep | `SET`, 16 deep | `GET`, 1 deep | `SET`, 1 deep |
|---|---|---|---|---|
| before the split | 5,421 | 13,244 | 7,635 | 23,440 |
| after it (05d3c51) | 5,419 | 13,310 | 7,699 | 24,053 |
| with other changes of the day, such as fair queueing | 5,544 | 13,374 | 7,924 | 24,421 |
| parsing once | 5,030 | 12,565 | 7,454 | 23,600 |
| with all changes up to f255c44 | 5,028 | 12,633 | 7,434 | 23,848 |

We had expected the split to be free. It is with pipelines, but it cost a lone `SET` 2.6%. The extra lookups are made for each frame, and
that request has its frames to itself.

## "Not yet"

Six enums carried it. We had expected to remove two, and removed none, only one translation.

| enum | why it stays |
|---|---|
| `stripe::TxnError`, `keyspace::TxnAbort` | Neither crate may know the other. |
| `TxnDenial` | It says what should wake the request. It now wraps `TxnAbort`, where it had copied three of its variants. |
| `HostError` | It is all that a host may say. With `CommandFailure` instead, a host could return three variants that mean nothing from it. |
| `CommandFailure`, `StepResult` | One is private and unwinds a command with `?`. The other is public, and mostly about success. |

## Timeouts

`crates/cluster/src/timeouts.rs` has those that depend on each other, with each relation asserted at compile time. No value had to change.
The tightest is the turn: its slices and one request at its limit add up to 47 of 50 ms.
