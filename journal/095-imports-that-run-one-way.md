# 095 Imports that run one way

Subject: code. State: current.

A lane carries its schedulers' progress, in types that lie below both; each verb has one meaning.

**Problem.** A data lane held its schedulers' types, and the schedulers imported the lane. In `stripe`, pages imported the state directory, which imported pages. So neither could be read from the bottom up.
*Restore* meant three things, and *checkpoint* two.

| modules in the largest circle of `use` | 75b45f2 | after [layers](093-layers.md) | now |
|---|---|---|---|
| `node/src/lanes` | 7 | 17 | none |
| `stripe` | 9 | 11 | none |

A name counts where it is defined, not where it is re-exported. A type's `impl` blocks in its children count with it, as do the files of one folder: `log/` and `backup/` still have circles inside. No test keeps circles out.

**Options.** A scheduler could keep a table by lane and generation. But every request asks whether a restore has closed its lane, which would then be a second look-up, and each table would have to learn of every way in which a lane ends.
So a lane still carries its progress, and the types moved below it: `chain.rs`, `progress.rs` and `txn.rs`. In `stripe`, a file's format went to what it stores (`log/file.rs`, `region/file.rs`), and every message to `message.rs`.

`LaneTable` now keeps its failure, its generations and its count of checkpoints to itself. Its other fields stay public, since schedulers borrow several at once.

**Verbs.** A backup is *restored*, a state directory's lanes are *recovered*, and the map's store is *set back*. Only a backup has *checkpoints*: the lane log's is `commit_all`. Only lost slots are *reopened*.
A holder or its halted stripe *resumes*, and a paused process *wakes*. Scans and connections still resume, in the everyday sense.

**Wrong guess:** that moving code costs nothing. 200 seeds gave the same answers and turns, but a parity took 54 more instructions for a write, since the codec of peers' messages was no longer inlined. With two `#[inline]`s it takes 7 more.

**The goal of a tenth fewer lines is missed.** It was for `stripe/src`, `node/src/lanes` and `controller/src`, apart from other features.

| lines | 75b45f2 | a6450dc |
|---|---|---|
| all | 19,402 | 21,107 |
| without tests | 18,484 | 20,020 |
| without tests, comments or blanks | 14,128 | 15,329 |

| of the 1,705 more, by `git log --numstat` | |
|---|---|
| other work: groups, the ledger, the write path, backups, status, the plain policy, the known losses | 1,010 |
| layers (458), and their later fixes | 628 |
| these moves: new files' headers and imports | 67 |

So the like-for-like figure is 3.6% more, where 10% fewer was the goal. Layers removed 2,367 lines and added 2,825. We searched for what they had left behind, and found no unused function, no remains of folds, replay logs or learners, and no repeated logic longer than one short loop.
