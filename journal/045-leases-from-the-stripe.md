# 045 Leases from the stripe

Subject: protocol. State: current.

A stripe's own holders grant read leases, so reads need no controller.

**Problem.** Reads rested on leases from the controllers ([004](004-control-plane-and-placement.md)). An attack from outside showed three faults of that:

- After the store was restored, a cut-off owner served stale reads for as long as it stayed cut off. `--confirm-reads` did not stop it,
  although we had promised that it would: a late lease was accepted in place of the parities' word. Both cases are now scripts in the
  simulator's regressions, and both fail at bcef162.
- With the controller down and one node dead, 30% of the living nodes' keys could not be read: no lease, and a parity that could not confirm.
- A new owner's first write waited 235 ms however long the old one had been silent, since some controller might just have granted a lease.

| option | verdict |
|---|---|
| Keep controllers' leases, and stop a late one from confirming a read | Mends `--confirm-reads` only, and then a halted stripe cannot be read in that mode. |
| Grants from every parity | The objection of 004 stands: one dead parity stalls the reads of k lanes. |
| **Grants from any m+1 places; a new owner hears from any k whole holders** | Chosen. The two sets meet, and no single node is needed. |

**For each lane, or for each pair of nodes?** A message for each lane is the plainer protocol. By arithmetic, 80 lanes asking 7 mates 50 times a
second is 28,000 requests a second, more than a node gets from its clients; asking 23 peers is 1,150. So a grant is between nodes.
It must then say which stripes it speaks for. Comparing whole map versions would stop all grants between two nodes that differ on an
unrelated stripe, which after a fork can last. So a request carries a hash of the epochs of just the stripes that the two share.

**The holes in the first sketch**, which was only "m others confirm, k are fenced":

1. The two sets are counted on different maps. A holder could be replaced, and its successor be counted by a new owner, while the old owner still
   took grants from the old holder. A rebuild happens to prevent that, since it needs every owner's help, but an empty lane and the
   move of a data lane do not. Hence *recognition* before a holder is whole.
2. In a move, the map can switch without the owner hearing of it. Hence a place counts only if both of its holders grant.
3. A new owner that recognized others while its own predecessor's lease still ran would let a third owner miss that lease. Hence only an *established* owner recognizes.

The simulator cannot see these: with data in the lanes, decoding waits for the same nodes. Dropping `revoke-quorum` failed 0 of 4,000 seeds. So the lease
crate has a model with no data and a controller that makes any lawful change at any time. It catches the lack of each rule.
Counting a grant from its receipt was caught by one simulator seed in 20,000; with a plot for it, it is one in 27.

**Reads wait as well as writes.** Before, a new owner could read at once and only its writes waited. That took three more rules: an old owner could look back past
a write for only 10 ms, the new one outwaited that, and the controller held a stripe's owners in place for a lease after each halt, by a timer that a restored store forgot.
Now the new owner answers nothing until the old lease is over, and all three are gone. To make that bearable the lease fell from 200 to 60 ms, which is cheap now that
renewing it reads no store. And a read may look back past a write of any age, so a frozen parity holds up no read.

**Wrong guesses.**

- That a vacant place could count as a grant, since nobody there can object. It is sound against any takeover, but an owner with m vacant parities then needs
  nobody at all, and goes on reading after an operator has given it up. An earlier test already had that case. Now all filled places must grant if there are under m+1.
- That a read could run first and have its reply wait for a grant, as before. A lane that moves away meanwhile can never get that grant, so a drain would fail requests.
  Requests now wait *before* they run, and are redirected like any other. That also replaced the 200 ms hold after a pause: a node that wakes has no lease.
- That `hear-majority` was needed for right answers at 4+2. It guarded the controllers' leases. Dropped now, it failed 1 of 20,000 seeds, and that one was another bug: a merge of timelines
  forgot a round of scrubbing, so that nodes passed over the next. The controller still waits for a majority, to avoid forks, but it is no longer a planted bug.

**What an independent check then found.** Its reader saw that the model had one line of maps, and made the map fork: restore or empty the store during a
partition, and restart two nodes so that the controller finds a majority on the other side.

- At 4+2, a move that had switched on one fork and was cancelled on the other put one place into both quorums, by two nodes. 22 to 30 of 144 keys read stale, even with
  `--confirm-reads`. Keeping the move in a halted stripe was not enough: the mirror case remained, and heirs named on a lost fork could make up a quorum in the same way. The class is
  *an owner trusting an epoch that few others have*. So a lease now also needs a quorum of the last epoch that k whole holders confirmed. The model now forks, and catches that rule's absence.
  One run in two still lost one key. A write that was already waiting for a cut-off parity was acknowledged the moment that the lost fork dropped that parity. So acknowledgements wait for the confirmation too.
- At 2+2, both sides rebuilt the same stripes and acknowledged writes. No rule among the holders can stop that: a code that survives m failures with k at most m must go on with half of them.
  So `hear-majority` *was* needed for such codes, and was too weak, since the dead did not count against it. Now they do, for any code with k under m+2, and it is a planted bug again. The promise says what is left.
- `accept-loss` counted only the present holders among the silent, while one that had been replaced unawares could complete their quorum.

**The price.** An owner that reaches fewer than m other holders refuses reads, where a controller's lease would have let it answer. At 4+2 that takes four
failures in a stripe; at 2+2, two, until one is replaced. The first request to an idle node waits one round trip. And no protocol can stop m+1 holders that an
operator has wrongly given up from serving each other, so `accept-loss` now refuses while that many are silent rather than dead, unless it is told that they are stopped.

**Residuals.** In the same attack, a rebuild of keys under one hash tag sent 197 MiB in 0.2 s under a limit of 5 MiB/s. Only the data lanes' answers waited for
bandwidth, and an empty lane's answer is a few bytes. A parity now keeps a finished residual until the node has bandwidth for it.
