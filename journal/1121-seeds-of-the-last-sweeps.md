# 1121 Seeds of the last sweeps

Subject: testing. Kind: bug. State: current.

The seeds that failed in the last sweeps were faults of the product, and most were in reshapes, whose seeds had been swept least.

|seed|build|verdict|cause|fix|
|---|---|---|---|---|
|50024269|d5e03ccf|a message that was not subscribed to|`SSUBSCRIBE` finds its slot's owner by an empty transaction. Its reply waited for that like a read's, and became `TRYAGAIN` when the lane failed. The subscription stayed.|The reply no longer waits for the lane. A subscription lasts when its slot moves, so it needs nothing of it.|
|50020757 and 50026052|d5e03ccf and fc9801bd|a key gets `ASK` for 5 s of calm|A request that would overtake a refused one is refused too, so under steady load each refusal causes the next. That should end after 2 s. But it was looked at once a second, and only if the connection had no input just then.|It also ends when the input next runs out.|
|1000050000198|d5e03ccf|a reshape does not end|A death left six hosts for 4+2, three of them in one rack. The reshape was right to wait, but `status` gave no reason, since it counted only hosts.|It names the racks.|
|1000060004257 and 1000060005048|00a90372|the controller panics|To keep the slot map short, a parity's move looks at the same place of the stripes beside it. In a change to a wider code, those may have no such place.|A stripe of another code is no neighbour.|
|1000060001527|00a90372|a reshape does not end|A batch closes when all its lanes are unwatched at once. An owner waits 5 s for an open watch of ioredis, and then reports for 0.4 s. Two owners that were out of step took turns for ever, and each report restarted that lane's deadline.|The batch has a deadline of its own, of 6.1 s. A watch that began later may be cut short, and its transaction is then refused.|
|1000060003847|00a90372|a reshape does not end|One write of 130 members filled the list of changed keys, which holds 8 KiB in the simulator. An open watch kept each attempt going until the next such write.|The largest single change does not count against the bound.|
|1000061000087|b7e34b75, with the three fixes above|a lane never stops moving|A small empty node was below the band, so it took a lane from its home. The lane weighs less on a large node, so it went on to one, and from there home again.|A lane's extra weight on a small node counts as that node's load. Nodes of one size plan as before. Of random fleets of three sizes with 2 to 6 stripes, 5 of 840 cycled before, and none of 3,974 after.|
|1000070006038|b7e34b75|a living owner serves no read|Five of eleven nodes died while a batch was closed, so no quorum could switch or reopen it.|**None.** The switch may have won among the missing nodes, and a read could then be stale. It is a known issue, and the oracle does not excuse it.|

The first cause was found by reading, since the log does not show a subscriber's requests. It does show an unconfirmed read at that node 0.16 s earlier.
Its first script passed without the fix: an empty transaction waits only for an unsaved flush or retraction, and not for a `SET`. The first scripts for the last two rows passed without theirs too. Taking each fix out showed that.

Twice the batch's deadline was considered, so that every watch would get its 5 s. But new watches on the batch's other lanes are held for most of the wait.
