# 3802 A standby is a restore that stays closed

Subject: backups. State: current.

Each lane of a standby is a copy of the primary's bytes, and takes its deltas. A promotion makes the job an ordinary restore.

**Problem.** To outlive a region took a restore into a new cluster: 22 CPU seconds for each GB, from the moment of the loss.

| option | cost of following | why not |
|---|---|---|
| Replay commands through the import's marks and batches | each write | The log has XORs of bytes. Nothing in it names a key or a command. |
| Keep an image of each old lane, find the keys that its deltas touch, and copy those | a second copy of all data, and a whole leaderboard for each changed score | Bytes map to keys only by a scan of the lane. |
| Restore again and again | all the data, each time | Under 5 s only for some tens of MB a node. |
| Keep only the images, and build the keys at the takeover | one copy, with no parity | The takeover is then nearly as slow as a restore. |
| **Copy each lane byte for byte, and add the primary's deltas to it** | each delta | Chosen. The two clusters must have the same lanes. |

The standby is a restore job whose source `follows`. Its lanes stay closed, so nothing in them is read, expired, evicted or
compacted: the primary's own expiries, evictions and receipts arrive as bytes. A delta is an ordinary write, so parities,
heirs, moves and state directories know nothing of standbys. There is no follower process to die.

**The cursor is not stored.** A mark in the lane would make it differ from the primary's. A new owner reads the lane from
the backup again, as in any restore, and writes only the bytes that differ. So does a lane whose chain is outranked, which
covers the primary's failovers, moves, restores and overflowing logs, and one whose segments have been pruned. The cost is
that such a lane is half written for a moment. That matters only if the backup is lost too, and `--cancel` then names it.

**A promotion only clears the flag.** A lane that follows takes one more look, which lists the checkpoints first, as a
restore does. Any other lane is built key by key, as in any restore. So a promotion is exact after a reshape of the
primary too, though the standby stops following at the reshape, and says so.

**The seed.** A lane's index is hashed with its cluster's seed, so the standby must take the primary's. My first plan was for
the command to read it from the backup. But a new primary's lanes are all empty, and have none. Owners now report the seed
that they find, and the map adopts it while every lane is still closed. A lane with any other seed is never opened as it is.

**The slots.** I also took two clusters of one shape to have the same lanes, and the simulator's single stripe agreed. On real
processes they did not: which lanes have one slot more follows from the placement. So the map takes the primary's
boundaries, in the version from which every lane is to be overwritten. Lanes keep their order, so a node's slots stay
together. A stripe may then have lanes that differ by a slot, which costs its parity that slot's size.

**Two writers.** A cluster writes only to the folder of its own id, so the two cannot share a backup even at one URL. To
fence the old primary through its backup would need the right to write there, and would not stop a primary that is cut
off from the store. The command instead watches the store for 6 s, and refuses if the primary's marks or segments move.

**Not done.** Reads on a standby, and following through a reshape. An idle primary's node dates its log only every 10 s, so the
moment that is shown can be that old, though no write is missing.
