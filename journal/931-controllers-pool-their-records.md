# 931 Controllers pool their records

Subject: map. State: open.

One controller's record of an accepted loss now stops every controller from undoing it, and the history in which no trace can be reached is a known issue, where it was an exception to a promise.

**The problem.** After [921](921-a-controller-on-etcd-records-the-version.md), old state directories and an old store still forked the map if *any* controller lacked a record of the loss. That is the usual case in a disaster: a controller that died with the lost nodes comes back with them.
Promise 2 had gained an exception for it. Release 0.1.0 promised no stale read while any node still had the later map.

**The design.** A controller answers a restarted node's greeting with the latest version that it has ever had. Until the node has joined, it passes the latest of those to any controller that asks for its vote, and that controller takes it for its own record.
The node keeps its vote back until all its controllers have answered, or for 0.5 s from the first request. So the controller with no record cannot win by being quicker.

A controller that learns of a later version asks for its promises again. Older ones may date from before that version was chosen, and would make it seem lost though the voters could finish it.

**Cost.** One small message for each connection of a restarted node. If most voters are restarted while a controller is down, their first vote comes 0.7 s later, by the intervals at which they are asked. Other restarts do not need those votes.

## Why the rest cannot be closed

Take two histories. In the first, every process stops, one machine stays dead, and the others start again. In the second, the loss of those others is accepted meanwhile, on other machines, which then fall silent, and the store is restored.
Every process that runs has the same files and gets the same messages in both. The promises require the first to be served with no operator, so the second is served too.

|option|verdict|
|---|---|
|A controller with no record waits for an operator before it takes up restarted voters.|A controller with an old record would still go on. And a restart of everything in fresh containers, which is far commoner, would keep all keys out.|
|Wait for every member after a restart of most voters.|One dead machine would keep all keys out. It fails too if every old directory comes back.|
|Accept no loss of most state directories.|No cluster could recover from a power cut.|
|A mark on each host, outside the state directory, that another process has had the node's port.|Not built. It helps only if the empty nodes ran on the same hosts, in the same containers.|
|Look for later checkpoints in the backup.|There may be none, and controllers never open it.|

**Tests.** `one_controllers_record_of_an_accepted_loss_keeps_all_others_from_forking_the_map`, the second half of `a_controller_on_etcd_remembers_an_accepted_loss_with_no_flag`, and `known_bug_an_accepted_loss_is_undone_if_no_trace_of_it_can_be_reached`.
