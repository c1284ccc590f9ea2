# 1032 The last fork, and a slow clock

Subject: map. State: open.

No default can remove the fork of [931](931-controllers-pool-their-records.md) without taking back promised availability, and a version now always passes the recorded one.

## A store that knows that it was restored

931 compared the fork with a plain restart. But those two do differ: in the fork, the store has been restored, and that could often be seen. A copied file has a new inode, for one.
So a controller could ask for an operator's word if its store was restored and most voters have been restarted.

That only moves the twin. Take a cluster in which everything restarts, one machine stays dead, and the store is restored from a copy of the *latest* version. No loss was ever accepted.
The promises count that as one failure: nodes on their state directories are only away, and a store that is set back does not count. So its keys must come back with no operator. Every running process has the same files and messages there as in the fork.

|option|verdict, by reasoning|
|---|---|
|After a restore of the store, wait for an operator unless every member is heard.|It keeps all keys out in the history above. And it still forks if every old directory comes back, since only newer nodes know of the loss.|
|Wait unless enough voters that would have known are heard.|A loss is accepted by the last resort, which needs no old voter at all. So no number of them is enough.|
|A state directory votes unaided only for some time after its node has stopped, and `accept-loss` waits that out.|Nodes may be away for any time, by the promises. And each recovery would wait.|

The known issue stays. The one fact that sets the fork apart is the operator's: directories that were given up as lost have been started again.

## A recorded version that a slow clock could not pass

After a power cut, the store was an old copy, and the controller's clock was ten minutes slow. `restore --lost` accepted the loss, closed every slot, and made no progress. Release 0.1.0 recovered.
The accepted loss took its version from the clock, which was below the version in the members file. The new voters were then a majority that knew nothing of the recorded version, which stops every change ([832](832-timelines-that-the-vote-cannot-settle.md)).

Versions now jump from the later of the clock and the record, which is what a right clock gave.

**Test.** `a_loss_that_is_accepted_with_an_old_store_and_a_slow_clock_passes_the_recorded_version`.
