# 2064 Lettuce's package resends out of order

Subject: clients. Kind: bug. State: open.

After a reset, one thread's asynchronous calls on one key can run in another order, so that an acknowledged `SET` is undone by an earlier one.

**Who found it.** A test by someone who did not write the package. One thread sent `SET k a`, `SET k b` and `SET k c` without waiting, awaited all three, and then read the key. Its connections were reset with `ss -K` every 0.3 s, and no node failed.
Two runs of 40 resets gave 16 and 17 wrong answers, at the nodes and through a gateway, and a run with no resets gave none. A pipelined `GET` also passed the `INCR` before it. The packages of Jedis and valkey-go held in the same faults.

The 200 faults of `cargo xtask exactly-once` had not shown it, and no call ran twice here either.

**The cause, by reading.** `LettuceSender.onEnd` hands each failed try to a group of threads, and the first pause is zero. So the third call can be held and sent again before the first is in the backlog. Until then the backlog also lacks the key's tag, so a new call passes too.

**The mend to try.** It is not built.

- Use one executor for each sender, so that failures are handled in their order.
- Mark the tag as failed in `onEnd` itself, and send no call again while an earlier one of its tag is still on a dead try.
- Add the three writes to the players of `exactly-once`, for every library.
