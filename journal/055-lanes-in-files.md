# 055 Lanes that outlive their process

Subject: failures. State: replaced in part by 093.

Lanes live in files on a tmpfs, with an undo log.

> **Replaced in part by [093](093-layers.md):** no stripe is reopened; each of its holders returns by itself.

**Problem.** A bug or an OOM killer that took three processes lost data for good, though no machine had failed. And to upgrade 240 servers by draining each would take some 15 hours.

Memcached and Aerospike keep shared memory over a clean stop. That is not enough here: the crash is the case that matters, and a parity that is one half-applied delta
away from its data lanes spoils every lane that is decoded from it.

| question | options | chosen, and why |
|---|---|---|
| Where the memory lives | A guardian process that holds memfds; files on a tmpfs | Files. A guardian is one more process that can be killed, and must itself be upgraded. |
| How a change is made atomic | Redo; a shadow copy of each page; the old bytes, ahead of the change | The old bytes. An XOR cannot be redone, and a page is far larger than most extents. An owner has to keep the old bytes for a rollback anyway. |
| One log for a node, or one for each lane | | For each lane. One lane can then be restored, dropped or found damaged alone, and no idle lane pins the log's tail. |
| How the node returns | Under its old id, resuming its links; as a new node with dormant lanes | As a new node. A paused node returns in the same way, so there is one path, and no link's state has to survive. |

These were reasoned, not raced against each other. What the choice costs is measured in [performance.md](records/performance.md).

**Many at once.** If three nodes of a 4+2 stripe are killed within a few milliseconds, the controller may hear of two deaths first, and replace them. The stripe then has no slack
and two empty heirs, although all three nodes are about to return. So a node that keeps its lanes is replaced only 100 ms after its death. That costs little, since its heir would have to
outwait a lease of 60 ms. With under k whole lanes nothing is replaced and nothing is saved, so the lanes in the directories are current, and the stripe is simply reopened. It waits
a second for stragglers first, because a holder that is left out must catch up afterwards.

**Old directories.** A lock, the boot's id and the inodes find a directory that is in use, from another boot or copied. They do not find `cp -a old/. current/`, which keeps the inodes.
A file that is renamed at every tick does: the old name appears beside the new one. If only the lanes' files are put back, nothing in the directory shows it, and the
cut would silently undo saved writes at every other holder, down to the old position. So a takeover first compares positions, and refuses a holder that lacks a write which another knows to be saved.
That needs one current holder. If every directory of a stripe is rolled back together, file by file, nothing can know.

**The simulator uses real files.** We did not want a model of the file format to be what is tested. Each simulated node has a directory on a tmpfs, and each store that matters is a *crash point*. A turn cannot
be stopped halfway, so the files are copied at the chosen point, and put back when the turn is over. It found these:

- A holder that was rewound and then had nothing to be replayed never acknowledged its position, and its stripe never came to rest.
- The wait for stragglers was restarted by every plan that was drafted and thrown away, so some stripes were never reopened. It now belongs to the stripe's epoch.
- An old file of checksums passed the digest when it differed only beyond the lane's length, and spoiled the lane when that grew again.

**What an independent check found.** Its reader went through the code for holes and then aimed real faults at them. Seven of 26 scenarios failed, on code that passed 12,000 seeds.

- One version of the map could both reopen a place and start a return to it, so that two nodes had one incarnation and neither could fence the other. Seven of eight nodes aborted.
  Planned moves had the same hole. Both now start in one function, and a map with such a pair is invalid.
- `accept-loss` emptied the data lanes that restarted nodes still had. The simulator's oracle had excused that, since it called such a stripe lost.
- A restarted controller could not tell that its map was the latest, because restarted nodes had no map. Our first answer, to count them by their lanes, would have let a restored
  store reopen stale pages beside the living holders. So the directory now has the map too, and a restarted node knows all that it knew before.
- We had guessed that 40 ms covers a loop of `kill -9`. On a busy machine one took 160 ms, two nodes were replaced, and two real deaths then lost data. The wait is now 100 ms, and a
  second death in a stripe waits for a second. This narrows the case and cannot close it: once writes have been saved without a node, its pages are old, and the deltas that it lacks die with the owners' processes.
- `rsync --inplace --delete` removes the newer of the two clock files. The directory now records that file's inode as well. One seed in 40,000 then put back a copy only 12 ms old, with every parity
  lost, and read a stale value after `accept-loss`. So the identity file's time is set to zero, which any plain overwrite changes.
- Each lane's log kept the length of its largest change until a later tick, and one connection took a node of 128 MiB to 619 MiB. A log now shrinks at the commit or rollback.
- The rebuild paused for any returning holder, even one that lost ground to the writes. It then took over 30 s to be protected, against 5.6 s from an empty directory.

A second reader then went through those fixes, and found that two had opened holes of their own. A log that ran out of room in a checkpoint was shrunk to nothing, header and all, so one
large write on a full tmpfs stopped three nodes. And a restarted node answered clients from its saved map, in which it owned nothing, so it acknowledged a `FLUSHALL` that deleted no key.

One seed in 100,000 flipped a bit in an undo record, which had no checksum, to save time. The page's own checksum found that, but a parity's would not have. Every record now has one.

The refusal of old pages also hid a planted bug, by turning it into a needless rebuild. The simulator now fails if that path is reached with nothing rolled back.

**What it does not check.** A parity's pages have no checksums of their own, since its checksums are the parity of the data pages'. Damage there never gives a wrong answer, because a decoded page is verified, but
only the scrub repairs it. To scrub after every restart would cost as much traffic as rebuilding the parities, so a node does that only once one of its restored data pages has failed.

## A late node, replaced in favour of old pages

The test of rolled-back directories failed once on a crowded machine, with two lanes lost. Its logs showed the nodes starting two
seconds apart. A stripe with five of its six holders was reopened after a second, and the sixth was replaced in the same version of
the map. Four milliseconds later, two of the five found their pages to be old. That left three, although only two nodes had failed.
Eighty reruns did not show it again. Starting the last two nodes late showed it three times in three.

My first guess, that the kills had been more than 0.1 s apart, was wrong. A longer wait before reopening would only have moved the
window. Instead the positions are now compared as each reply to a fence arrives, so the check no longer needs the missing holder to
be replaced first, and that holder is kept for three more seconds. If old pages are found, the stripe halts and waits for it, however
late it is.

That check is not complete, as a second failure showed: a parity that is old only in the missing holder's lane is compared with
nothing until that lane has an heir. No check can be complete, since an old data lane whose parities are old or away has no witness.
So the wait was lengthened as well. It is five seconds, and starts again whenever a holder arrives.
