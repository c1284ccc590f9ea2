# 1453 A host remembers an accepted loss

Subject: map. State: open.

The empty nodes that run when a loss is accepted now record that on their hosts, so the lost directories cannot undo the loss when they come back there.

**Found by** a reader of the vote (a model), in [800](800-a-separate-check-of-the-vote-and-readiness.md). [931](931-controllers-pool-their-records.md) left it as a known issue.

**How it showed.** The loss of most state directories was accepted. Those directories and an old store came back, while no newer node ran and no controller had its record. Keys read as they had before the loss.

**Cause.** 931 argued that every running process then has the inputs of a plain restart. That was true only because the newer nodes left nothing behind outside their own state directories. The likely way for a directory to go and come back is a missing mount or a wrong `--state-dir`, and then the newer nodes ran on the very same hosts.

**Fix.** Only the last resort asks for the vote of a node that is no member and has no member's memory. Such a node writes the version in which it joins to `CLUSTER.loss` in its user's state folder, before it sends anything as a member.
A node that restarts on a state directory reads those files, and passes the version on like a controller's record. No message or format has changed.

|where the record could be|verdict|
|---|---|
|Beside the state directory.|The mount that hid the directory hides that too.|
|In `/dev/shm`.|Any user could plant one, and the package's service cannot rely on it.|
|In a file for each port.|It would miss a directory that comes back at another port.|
|**In the user's state folder, one file for each cluster.**|Built. A controller's record is there already. Only a disaster writes one, so they do not pile up.|

**What is left.** The loss may have been accepted on the operator's word, with the newer nodes on other machines, or the nodes may run in containers that keep no state folder. If no controller has a record either, nothing that the old nodes can reach has changed, and the argument of 931 holds: they must be served after a restart beside one dead machine, and this is the same to them.

A tester of this fix (a model) showed one more gap, as second-core-3: a node that is started only after `accept-loss` never votes in the last resort, and so writes no record. [1601](1601-a-late-newcomer-kept-no-record-of-a-loss.md) mends that, and the status's advice.

**Tests.** The end of `a_controller_on_etcd_remembers_an_accepted_loss_with_no_flag` removes every controller's record. The simulator's hosts keep such records too, so a seed fails if one stops a map needlessly. `known_bug_an_accepted_loss_is_undone_if_no_trace_of_it_can_be_reached` shows the rest.

**Cost.** One small file on each host after such a loss. To go back to the old keys on purpose, an operator must remove those too.
