# 015 The simulator

Subject: testing. State: replaced in part by 117.

Simulate the real code from a seed, and plant bugs to test the simulator.

> **Replaced in part by [117](117-an-oracle-that-asks-no-node.md):** which losses it excuses.

**Problem.** The model of `journal/003` proves nothing of the code, and real processes give a few faults a second and
never the same one twice. The simulator runs the real `Node` and `Controller` on byte pipes, so framing, reconnects and
backpressure are under test too. A run is storms and calms by turns: in a storm only safety is asked for, and in a calm
the cluster must mend, answer, and have parity equal to the code of its data.

## Making it find things

A simulator that passes may only be weak, so it is measured by the planted bugs. The first draft had random faults, a
random subset of them for each seed, and strikes aimed just after each change of the map. In 1,200 seeds it caught 12 of
the 19 bugs, and one more only by a side effect.

| what was added | why | for |
|---|---|---|
| A client that reads from a lane's former owner, and hangs up rather than wait; clients drawn to three keys of that lane | A stale read shows only if one key is written at the heir and then read at the old owner. A client that merely clings is soon stuck behind a read that is held. | `outwait-lease`: none in 1,200 seeds, then 4 in 266. `read-confirmed`: 3 in 538, then 4 in 40 |
| **Plots**: short schedules with random times, in a quarter of all seeds | Each of these needs four or five faults in order. | `cut-confirmed`, `one-epoch`, `answer-in-stream`, `outwait-halt`, `lease-after-read`, `hear-majority` |

A page that fails its checksum in a run with no flipped bit is a failure, although the node would quietly decode it
again. Without that the checksums hide most bugs in decoding.

Seeds that catch each bug, of the first 2,000 (`cargo xtask sim --plant RULE --seeds 2000 --max-failures 2000`, at 2d45fb5):

| | |
|---|---|
| under 1% | `cut-confirmed` 1, `whole-when-stable` 9, `outwait-lease` 10, `answer-in-stream` 11, `lease-after-read` 12, `outwait-halt` 18 |
| 1% to 10% | `one-epoch` 21, `hear-majority` 40, `read-confirmed` 58, `check-pages` 70, `restart-parity` 99 |
| more | `fence` 263, `ack-all` 322, `cut` 393, `read-waits` 676, `evict-at-most-m` 818, `deliver-once` 863, `scratch-stops` 1155, `scratch-follows` 1726 |

`cut-confirmed` is still the shyest, as it was in the model: 31 of 600 runs of its own plot show it.

**Wrong guesses.**

- That `one-epoch` would fall to a stalled link, as it does in the model: none in 1,500 seeds. The link that holds back
  one lane's residual also holds back the questions that the other lane needs answered. What works is a repair rate so
  low that an owner answers one parity and then none for a second: 49 of 300 such runs.
- That every rule is needed. In the node as built, `answer-in-stream` is enforced twice: an answer bears its sender's
  epoch, so an evicted parity sets it aside until the map that evicts it has come. The planted bug drops both guards.
- That an owner cut off from all but its parities would be replaced, and so show `outwait-look-back`, the twentieth rule.
  That plot caught nothing. The owner must be blamed and yet take writes, so now the store is frozen until its silence
  has ended: 15 of the first 2,000 seeds.
- The first plots began while the founders were still holding their first writes for a lease, so there was nothing to tear.

## Checking histories

The search is Wing and Gong's, one key at a time, tested against trying every order. Two strings written together, a
hash field, and two purses that trade items by script and by `WATCH` each count as one key. A write of unknown fate may
land at any later time, which doubles the search for good. So clients leave a key with five of those to the readers and
go on with a fresh one, and no search needs a time limit.

## What it excuses

The ledger knows which processes live. A stripe may stay halted only if deaths left it under k whole lanes while the
map still had k, and only its lanes may vanish, at `accept-loss` and not before. In such a stripe a living owner may
refuse a key with an expiry, and all keys if it had not finished taking over. Three things are asked of an operator:
to bring machines back when no majority of members lives, to restart a node that a restored store left on a fork (which
must cost no stripe), and to raise a repair rate that was set to a crawl. A spare's lack of memory is an excuse only
when more than two hosts are missing.

It does not see the binary's sockets, TLS or etcd, real page sizes, or resident memory. Those are for `torture`.

## Result

At 2d45fb5, `cargo xtask sim --seeds 100000` passed: 92 million checked answers in 242 simulated hours, with all 49 rare
paths reached. It took 281 s on a busy 32-core machine, and 34 ms of CPU a seed. The bugs that it found on the way are
in `journal/020`. None was a wrong answer: they were stalls, and stripes that a restored store left halted.

**What it missed.** Those 100,000 seeds passed over a bug that corrupted lanes, which a reader found (the drain in
`journal/020`). Frames were still 64 KiB, so no miniature message ever filled one. With frames of 128 B and that bug put
back, 5 of the first 3,138 seeds fail. A bound that is not shrunk is a path that is not tested.
