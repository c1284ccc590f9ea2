# 1600 A failover left its batch open

Subject: map. Kind: bug. State: current.

In a cluster of several pods, the version that replaces a holder now also cancels that stripe's batch of a reshape, and the simulator compares the contents of every copy.

**Found by** the simulator, as seed 1000094000913 on ddbdad28.

**How it showed.** A source's count of keys differed from its targets' count, which fails an assertion in a debug build. A release build gave the copy up.

**Cause.** In a cluster of several pods, a plan that replaces a holder skips its slow later steps, so that clients get their failover sooner. The reshape's step was one of those. So that version had a closed source with an heir in it.
The heir began the lane's copy afresh, into targets that already had the former owner's keys. It added none, and so its count was wrong.

**Could it have copied a wrong value?** No. Such a batch could never switch: the source's epoch was no longer the batch's, so the next full plan cancelled it before it looked at any seal. The cost was that closed slots stayed closed for one more plan.

**A wrong guess.** We suspected the new copying of sequences ([1580](1580-a-reshape-follows-a-queue.md)), or a rollback of the change log. The seed has no list and no stream. Its log showed the cause in one line of the last map.

**Fix.** No plan skips the reshape's step. It takes no time without a reshape, and begins no batch during a repair. No other path makes a version without it, except the nodes' own vote, which only finishes or cancels.

**The guard counts only keys**, and simulated clients read only parts of each value. So at every switch the simulator now reads the old and the new lanes' bytes, and compares each key's value and expiry. It skips that in runs that flip bits.
A digest of contents in the nodes themselves was not built: both sides would have to read every key while the slots are closed.

**Tests.** `the_version_that_replaces_a_holder_cancels_its_batch_in_a_cluster_of_several_pods`, and for the new check, `a_wrong_value_in_a_copy_is_caught_though_no_client_reads_it`.

**Cost.** During a reshape, a failover's plan makes a few more passes over the stripes.
