# 892 The cut-over and the way back

Subject: backups. State: current.

Close the source by taking its users' keys away, and send it whole keys for as long as the operator may want to return.

**Problem.** The two sides must never serve at once, even if the command dies. And the closed source must still take our writes, or there is no way back.

| way to close the source | |
|---|---|
| `CLIENT PAUSE` | It ends by itself, and then lets the held writes through. It would hold our writes too. It is used only while the marks catch up. |
| `min-replicas-to-write` | It refuses our writes too, and serves stale reads. |
| Turn the users `off`. | Connections that are open go on working. Replicas and monitoring could not log in. |
| Take every user's rules on keys away. | Chosen. It acts at once on open connections, and `NOPERM` changes nothing. The old rules wait in a disabled user on the same server. |

That fence is in the source's memory, so a restart lowers it until a worker raises it again. [The promise](../docs/promises.md#8-a-live-move-loses-no-write) says so.

**The comparison runs before the pause**, since terabytes cannot be compared in 2 s. A key that differs is only a suspect, and is looked at again. The pause has only the counts and the last suspects to compare.
The cut-over has a phase of its own, in which no copy may begin. Otherwise a worker could clear a part between the last look at its mark and the opening of the lanes.

| way back | |
|---|---|
| Serve `PSYNC`. | A cluster's master cannot follow anything else, and our lanes have no single stream. |
| Send the commands. | Each needs an offset in the source, and must mean the same there. |
| List the keys that change, and `RESTORE` them. | Chosen. It can be repeated, and works for every type that `DUMP` does. A huge collection that keeps changing is sent whole each time. |

The lists are in the owners' memory, and bounded. One that is lost or in doubt costs a sending of the whole part, and never a write. A new worker first ends the earlier ones' connections to the master, so an old value cannot arrive after a newer one.

`go-back` closes Stripewell by a phase in the map. `CLIENT PAUSE` now exists, but is a node's own, and would not survive a takeover.

On a shared machine, with go-redis writing, the cut-over paused writes for 0.13 s and `go-back` for 0.21 s. The longest requests took 170 ms and 328 ms. An idle source was paused for 10 to 20 ms.

**Left.** The comparison is one process, at [200,000 to 750,000 keys a second](894-the-rate-of-a-live-import.md). The simulator checks the owners' lists, but only real tests run the sender and the fence.
