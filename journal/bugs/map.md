# The map and placement: bugs

<!-- generated -->

- [206 The reserve follows the racks](../206-the-reserve-follows-the-racks.md). A full cluster in four racks was never repaired.
- [207 A fork of the map cost places, or whole nodes](../207-a-fork-cost-places.md). The side that never ran yields, and has freed nothing. The living speak for the dead. *Replaced by [700](../700-a-vote-on-each-version.md).*
- [219 A cluster in the place of another](../219-a-cluster-in-the-place-of-another.md). A new cluster needs `init`, and a node's map needs half of its members. *Replaced by [721](../721-an-empty-store-takes-only-a-named-cluster.md).*
- [260 Pods that a restart dissolved](../260-pods-that-a-restart-dissolved.md). A pod is not merged while its nodes may be restarting.
- [285 Layouts that depended on the cluster's id](../285-layouts-that-depended-on-the-cluster-id.md). A new pod takes the best of several rosters.
- [345 The reserve for racks starved a large pod](../345-the-reserve-for-racks-starved-large-pods.md). A stripe's racks are counted once for each map.
- [487 Strangers on the recorded ports](../487-strangers-on-the-recorded-ports.md). `up` removes the members file with the map.
- [495 A refused request that ended a fork](../495-a-refused-request-that-ended-a-fork.md). The list names what the merge would drop, and only a request for all of it ends the wait. *Replaced by [700](../700-a-vote-on-each-version.md).*
- [522 A forgotten move and a narrow code](../522-a-forgotten-move-and-a-narrow-code.md). A stripe goes on without k of its holders only once half of the nodes know. *Replaced by [700](../700-a-vote-on-each-version.md).*
- [588 A narrow fork that was never merged](../588-a-narrow-fork-that-was-never-merged.md). A side that has won no vote yields. *Replaced by [700](../700-a-vote-on-each-version.md).*
- [589 A node that a merge lists again](../589-a-node-that-a-merge-lists-again.md). A peer that has forgotten it says so, and it takes a new id. No stream is begun twice.
- [591 The lesser side's map was written back](../591-the-lesser-sides-map-was-written-back.md). One that has won a vote stays. *Replaced by [700](../700-a-vote-on-each-version.md).*
- [594 A node that voted twice](../594-a-node-that-voted-twice.md). After a gap in the store's reads, a restarted node counts against. *Replaced by [700](../700-a-vote-on-each-version.md).*
- [595 A merge that undid a vote](../595-a-merge-that-undid-a-vote.md). A node's map shows nothing of a later vote. *Replaced by [700](../700-a-vote-on-each-version.md).*
- [627 A timeline that nothing remembered](../627-a-timeline-that-nothing-remembered.md). Open: no rule can tell it from a blackout. *Replaced by [722](../722-lanes-that-nothing-can-vouch-for.md).*
- [640 Voters that came back too soon](../640-voters-that-came-back-too-soon.md). To undo a change of the voters is a change too. *Replaced by [700](../700-a-vote-on-each-version.md).*
- [641 A side that concedes](../641-a-side-that-concedes.md). The store's side gives up its votes before it yields. *Replaced by [700](../700-a-vote-on-each-version.md).*
- [642 A fork that was merged only once](../642-a-fork-that-was-merged-only-once.md). An unsettled place goes by its lowest layer. *Replaced by [700](../700-a-vote-on-each-version.md).*
- [643 A merge hid that a lane had left](../643-a-merge-hid-that-a-lane-had-left.md). A node looks for missed versions below its own too. *Replaced by [700](../700-a-vote-on-each-version.md).*
- [644 An owner behind a lost heir](../644-an-owner-behind-a-lost-heir.md). It keeps its pages, even if it was restarted in the fork. *Replaced by [700](../700-a-vote-on-each-version.md).*
- [667 A dead holder cannot concede](../667-a-dead-holder-cannot-concede.md). A parity need not. Open if it is an owner. *Replaced by [700](../700-a-vote-on-each-version.md).*
- [668 A replaced owner had not conceded](../668-a-replaced-owner-had-not-conceded.md). An owner's layer must report too. *Replaced by [700](../700-a-vote-on-each-version.md).*
- [669 A witness of the side that yielded](../669-a-witness-of-the-side-that-yielded.md). No cut is chosen while a fork may run. *Replaced by [700](../700-a-vote-on-each-version.md).*
- [670 A move that only the lesser side ended](../670-a-move-that-only-the-lesser-side-ended.md). Open: a narrow fork is then never merged. *Replaced by [700](../700-a-vote-on-each-version.md).*
- [713 A repair that waited for doubted nodes](../713-a-repair-that-waited-for-doubted-nodes.md). Seed 91008099 of release 0.1.0 was stuck in the old vote of narrow codes, which the vote on each version has replaced.
- [714 Empty nodes refused an earlier version](../714-empty-nodes-refused-an-earlier-version.md). A process that has never had a map keeps its votes on every version, so that the last resort still works after a set-back. *Replaced by [831](../831-nodes-that-wait-are-shown-the-map.md) and [831](../831-nodes-that-wait-are-shown-the-map.md).*
- [1120 A forgotten change is taken from a voter](../1120-a-forgotten-change-is-taken-from-a-voter.md). A controller with no quorum stores the change that led to its recorded version, if any voter still has it, which leaves the known issue only to a controller with no such record. *Open.*
- [1190 A wider code filled a cluster in racks and could not be turned back](../1190-a-wider-code-filled-a-cluster-in-racks-and-could-not-be-turned-back.md). With few racks, `set code` to a wider code stalled at 60% with the cluster full, and so did the way back.
- [1402 Limits on memory follow the stripes' own codes](../1402-limits-follow-the-stripes-codes.md). A request for another code no longer changes what a node lets its lanes take.
- [1411 A small host lowers no limit](../1411-a-small-host-lowers-no-limit.md). A few very small hosts do not lower their pod's limit on writes, though such a pod then cannot repair two deaths when it is full.
- [1452 A death beside a stopping node crashed the controller](../1452-a-death-beside-a-stopping-node-crashed-the-controller.md). A plan that replaced the heir which it had just chosen made a malformed map, and the controller ended on its own assertion.
- [1454 Protected once the nodes know it](../1454-protected-once-the-nodes-know-it.md). `status` calls a rebuild or a drain finished only once most voters have the version that ends it, so m further failures then always leave a quorum.
- [1581 Every setback lengthened a closure](../1581-every-setback-lengthened-a-closure.md). Only a batch that stayed closed for too long now gives later batches more time.
- [1600 A failover left its batch open](../1600-a-failover-left-its-batch-open.md). In a cluster of several pods, the version that replaces a holder now also cancels that stripe's batch of a reshape, and the simulator compares the contents of every copy.
- [1601 A late newcomer kept no record of a loss](../1601-a-late-newcomer-kept-no-record-of-a-loss.md). The map now names the version that gave voters up, and every later newcomer records it on its host's disk.
- [1603 `XDEL` made a stream's copy begin again](../1603-xdel-made-a-copy-begin-again.md). A change of a long stream's state is now logged as that alone, so deleting finished jobs no longer keeps slots closed in a reshape.
- [3050 A controller that fell behind](../3050-a-controller-that-fell-behind.md). With 4,000 nodes, a controller that was short of CPU time fell minutes behind its sockets, took every node for well, and replaced nobody. Each cost that grew with its own lateness is now gone.
- [3604 A closed batch that lacked room](../3604-a-closed-batch-that-lacked-room.md). A reshape's target now waits only half a second for memory once its source is closed.
- [4313 A finished restore barred successors](../4313-a-finished-restore-barred-successors.md). Only a restore or a flush that has closed lanes keeps the nodes from admitting a restarted one.
- [4508 An emptied etcd had no users](../4508-an-emptied-etcd-had-no-users.md). A controller with a login goes on with none if etcd says that authentication is off.
- [4950 Trouble raised the cost of reporting it](../4950-trouble-raised-the-cost-of-reporting-it.md). **Found by** the run on 240 servers (full-3), and earlier with 4,000 nodes (k60, [3202](../3202-four-thousand-real-nodes.md)).
