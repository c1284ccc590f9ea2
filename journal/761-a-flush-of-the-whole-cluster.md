# 761 A flush of the whole cluster

Subject: operating. State: current.

`stripewell flush` is a job in the map that closes every lane, empties each by one write, and opens any that it cannot write.

**The problem.** A round of `FLUSHALL` can leave the keys of a lane that moves, [as a scan can miss them](760-a-scan-of-the-whole-cluster.md). In a prototype's test Valkey left 100 of 800 keys too.

**Options**, all by reasoning.

|design|verdict|
|---|---|
|`FLUSHALL` empties the cluster.|A client's round would run it once for each master, and a call that was meant for one node would erase everything.|
|The command sends each lane's owner a request.|It needs a client's password and a path to every node. A request with no answer could delete keys long after the command had ended.|
|A restore from an empty source.|It shrinks a lane in many steps, so a death leaves lanes half written and closed. It also ends each lane's chain in the backup, which drops the writes of the last second: just those that an undo wants.|
|A job that closes the lanes, and has each emptied as `FLUSHALL` does it.|Chosen.|

**Why lanes are closed.** An heir cannot know whether its lane has been emptied already, so it empties it again. That is safe only if no write was taken in between. Requests to a closed lane are held, not refused, since a flush is brief.

**What one write buys.** No lane is ever half written. So the controller opens a lane that stops taking writes with no help from any node, and the command names its slots and fails. A cancel only takes the job out of the map. The backup logs the deletion as any other delta.
The price is that a flush gives up on a lane whose host would have been back in a few seconds.

No request sees the keys go, so the node issues a new generation, which has clients drop their caches as a move does. At first the lane took that generation too, to break its watches. That also failed a reply that was about to be sent: 1 of 17,771 writes got `UNCERTAIN`.
It was needless, since `EXEC` checks by itself that a watched key still exists.

**Measured**, with a development build on three cores of a busy machine, at 6+2 on ten hosts with a backup. Five flushes under load took 0.2 to 0.3 s, and the longest write waited 0.18 s. A cluster that was full took 0.3 s, and had given its lanes' memory back 5 s later.
With a host killed as the command began, it took 0.6 s and left no key, twice. The third death left no spare: the command failed, named its slots, and their 209 keys could be read.

**Tests.** `a_flush_deletes_every_earlier_key_and_no_later_one_whatever_moves_or_dies`, `a_flush_opens_and_names_the_lanes_that_a_death_keeps_it_from_writing`, `a_flush_breaks_watches_and_drops_caches`, `a_flush_has_a_tracking_client_drop_its_cache`, `the_backup_has_a_flush_once_the_command_returns_and_can_undo_it`.
