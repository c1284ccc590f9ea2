# 251 With their maps lost, nodes waited for a dead host

Subject: files. Kind: bug. State: current.

A node with no map reports the version that its lanes followed.

**How it showed.** Every process but one host's restarted, and most state directories had lost the file `map`. No key was served, and `status` said to restart nodes that were running.

**Cause.** A restarted node counted towards the controller's majority only if it had a map, which shows that it was not on another timeline.

**Fix.** The record of tenancy has the last version that the lanes followed, which shows the same. A node with no map reports that. A running node also writes a missing `map` again.

**Cost.** One field in the heartbeat.

**Test.** `nodes_that_have_lost_their_maps_do_not_wait_for_a_dead_host`.
