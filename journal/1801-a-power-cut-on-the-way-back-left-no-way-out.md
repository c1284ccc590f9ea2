# 1801 A power cut on the way back left no way out

Subject: operating. Kind: bug. State: current.

With half of the votes lost after a cut-over, every command refused and named another that refused too.

**Found by** a tester of the operator's tools (a model), as disaster-2. 0.2.0 has it too.

**Cause.** To accept a loss is the one change that needs no quorum. It was refused during the way back, since the emptied lanes would be sent to the source. To end the way back needed a quorum. The dry run did not ask about the import at all.

**Fix.** With no majority, the version that accepts the loss also takes the job to the state that [1281](1281-going-back-after-the-finish-closes-the-cluster.md) made for a finished move: the lanes are closed, nothing is sent, and its end deletes nothing. Owners refuse to be read in that state, so a sender with an old map harms nothing. A cut-over that was under way goes back to following. With a majority the refusal stays, since the other lanes' last writes can still be sent.

|option|verdict|
|---|---|
|End the job, as `--finish` does.|The cluster would serve a backup that may be seconds older than the source. That choice is the operator's.|
|A flag for the operator's word.|Needless, once the step destroys nothing.|

At cluster version 2 the map cannot hold that state. The refusal there names the way out, which is to stop the cluster.

**Test.** `a_power_cut_on_the_way_back_is_restored_and_either_side_can_then_be_opened`. The finder's case expects the cluster to serve straight after the restore, so it needs `import --cancel` added.
