# 093 Layers

Subject: failures. State: current.

A replaced holder stays in the map, and comes back by taking in what its heirs changed.

**Problem.** Who held a place was spread over 8 enums and 14 flags, seven passes of the planner, three ways back and 42 timers. [Every known loss](092-the-known-losses.md) lay between two of them.
And a living node that had been replaced counted as a failure, so each mistake of the detector spent a parity, and each gain in failover time was paid for in protection.

| | the plain policy | a log at the heir | **layers** |
|---|---|---|---|
| A living node counts as failed | from 0.5 s until it has caught up | once the log overflows | only with no spare host |
| Ways back | three | one, with learners | one |
| Memory for an absent node | up to 3%, which runs out | the same | a bit for each page, and the seams |
| A slow parity delays writes | until it is moved: minutes | a second | a second |
| Built | yes ([100](100-the-plain-policy.md)) | no | yes |

A fourth option was to keep the mechanisms, and give them one enum, one table and one handshake. It would have removed some 500 lines, and left the first row as it was.

**Choice.** Layers. The idea is that an heir's unfinished lane already is the record of what its predecessor missed, so nothing need be logged. [The design](../docs/design.md#the-life-cycle-of-a-place) has the steps.
An abstract model had held exhaustively at 2+1 with three needless replacements, and at 2+2 with two, each beside m deaths. The former design lost a write there with one.

## What the model had left out

| question | answer |
|---|---|
| Leases. A returning holder cannot wait to be recognized by owners that may be dead. | It freezes its heirs, and revokes only once their grants must have ended. A stand-in that can be passed over grants nothing. The adversary of the leases now restarts holders and gives places back, and finds a stale read without either rule. |
| Planned moves | The copy is filled like a parity, and any change of holder in the stripe cancels the move. An heir whose place is given back hands over as after a move, so its writes in flight are not `UNCERTAIN`. |
| Lengths | A tail carries them. A page beyond the heir's end counts as changed, to zeros. |
| Retraction | It is one more delta, so it is in the tail. See the first bug below. |
| Corrupt pages | They stay in the files as they are, and fail their checksums again after the return. An absent page has a checksum that no page can have. |
| Forked maps | Layers survive a merge only where both sides agree. A place that one side has merely resumed now counts as agreed, or else an upgrade during a fork made the merge impossible (seed 243). And a timeline that one of the parities never followed has saved nothing, so it is overruled. We first asked for any m+1 holders instead, but an unconfirmed epoch only withholds acknowledgements: its stable marks still rise. For that reason only the owners are kept: a parity that differs is rebuilt. |
| Old files | An old copy fails to align with the seam, and is dropped. |

## Bugs on the way

The simulator's first run passed 300 seeds. Then 40 of 6,772 failed, for these reasons and their kin.

- A stand-in showed writes that the owner below it had retracted, and the owner then came back without it. See below.
- A node that was admitted and restarted before it had seen any map could not say that its layer had never begun, and the way back waited for it for ever. The directory now lists its last 31 ids.
- A halted stripe stayed out because the voters of its confirmed epoch had all been restarted. A holder now speaks for an earlier one on the same pages.
- A stand-in whose layer had died was never marked whole, so neither the planner nor `accept-loss` would touch its stripe.

## No spare host

A stand-in shares a host with another place. If the way back needed its layer, one death would take two places. So the former holder must be able to pass over it.

**The first design** (a623870) let a stand-in confirm its cut and show all of it, and kept an absent parity in its place for 10 s. That needed a second exception, for a holder that had not finished its own
takeover, or had retracted: it might lack what the stand-in had shown. We thought that narrow. Then the exhaustive search lost keys by it with one death, `accept-loss` could not end that halt, and an outside check found
that a takeover waited the whole 10 s for the absent parity: two deaths on 8 hosts at 6+2 kept keys out for 10 s, where it had been 1 s.

**The second** has one rule for both. While a place is provisional nothing is saved, and a new owner serves all but the *bytes* that the unsaved deltas of its cut changed. Pages would not do, since every delta changes
the first page. Even so the lane's counters must be left out, because every request reads them. A stand-in is then never a layer, which removed more code than the rule added.
The price was that the keys of a lane's last write or two waited until the holder was back, or was given up after 10 s. The outside check met that after every single death with no spare host.
But an owner has every delta that it sent, unless a halt has made it retract some. So a stand-in now trusts a cut whose author is the layer just below it, and has seen no halt. The wait remains beside an absent parity.

The same check found two more losses. `drain` called a node empty while its layers were needed, and the 10 s were counted from the first holder's absence, though the place had had an heir since.
And the simulator found that a lane which finishes catching up begins between two maps, and so was open while a restore had it closed.

## What went

Replay logs, learners, lineages and folds; `Resume`, `Rewind` and `CannotReplay`; reopening, with its waits of 3, 5 and 10 s; the waits for a stripe's last slack and for a mass death; and the sharing of
a rebuild with a node that joins ([088](088-an-empty-node-in-a-rebuild.md)), which no run had shown to shorten one. The last commit with all of them is the parent of the one that added this entry.

## How it was checked

| Check | Commit | Result |
|---|---|---|
| Seeds 0 to 100,099 | f202025 | All pass. |
| An hour of torture with state directories, on 12 nodes and on 7 | b6dbd1b | Both pass, through 2,710 and 3,565 faults. |
| Shorter tortures: 45 minutes, 16 runs of 12 minutes, and 17 of 4 with long partitions | 1ec7dde, cb3efda, 3153a0f | All pass. |
| Torture on 12 nodes with no state directories | 1ec7dde | Stopped after 25 minutes: three nodes were killed, and a slot was lost whose owner seemed to be none of them. Its lane's move had ended 22 ms before the first death, so by every sign it had just reached a victim. The log did not say where a move ends. It does now, and torture asks it. |

Overruling a lost timeline took three attempts, and no seed showed the first two to be wrong. Both holes were found by reading the code, and each now has a scripted regression.
A third was found the same way. A layer survived a merge if both sides trusted it equally, and so also if neither did. But one side's stand-in may have shown its last writes before a halt,
while on the other it retracted them. It now survives only if no halt has ended on either side since the fork.
