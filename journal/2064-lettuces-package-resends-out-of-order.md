# 2064 Lettuce's package resends out of order

Subject: clients. Kind: bug. State: current.

After a reset, one thread's asynchronous calls on one key can run in another order, so that an acknowledged `SET` is undone by an earlier one.

**Who found it.** A test by someone who did not write the package. One thread sent `SET k a`, `SET k b` and `SET k c` without waiting, awaited all three, and then read the key. Its connections were reset with `ss -K` every 0.3 s, and no node failed.
Two runs of 40 resets gave 16 and 17 wrong answers, at the nodes and through a gateway, and a run with no resets gave none. A pipelined `GET` also passed the `INCR` before it. The packages of Jedis and valkey-go held in the same faults.

The 200 faults of `cargo xtask exactly-once` had not shown it, and no call ran twice here either.

**The cause, by reading.** `LettuceSender.onEnd` hands each failed try to a group of threads, and the first pause is zero. So the third call can be held and sent again before the first is in the backlog. Until then the backlog also lacks the key's tag, so a new call passes too.

**The mend that was first planned** was one executor for each sender, and a mark on the tag as soon as a try fails. It was not built, since it leaves a gap. A new call can pass that check just before the failure, lie in Lettuce's buffer while it reconnects, and reach the new connection ahead of the repeat. Lettuce also follows `MOVED` by itself, out of the package's sight.

**The rule.** A try is written only right behind the try of its thread's previous call on those keys, on the same connection, or once that call has ended. `LettuceOrder` checks that on the event loop, as the try is written, so it holds whatever Lettuce has buffered or redirected. A try that is out of turn is not written, and its call then waits until the earlier ones have ended. The older rule that a write waits for its thread's reads became one line of this.

**A second bug** showed while writing it. If a node refused the first of two calls and ran the second, the package sent the first again, which undid the second. The other packages give `TRYAGAIN` there, as the guide says. Now a refused call waits for the replies to the later ones, and is given up if one of them has run.

**Tests.** Every package now plays eight increments in flight through lost requests and lost replies. Of the seven players only Lettuce's failed that, and it also failed the case of the refusal. Both pass now.
