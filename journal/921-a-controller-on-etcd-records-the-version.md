# 921 A controller on etcd records the version

Subject: map. State: current.

With `--etcd` and no `--members-file`, a controller keeps the map's latest version in its user's state folder, so the fork of 832 is closed by default.

**Problem.** [832](832-timelines-that-the-vote-cannot-settle.md) stops old state directories and an old store from undoing an accepted loss, by the version in the members file. With etcd there was no such file unless a flag named one. The packaged settings do, and a bare `--etcd` does not.
Promise 2 had gained a sentence to say so. Release 0.1.0 promised no stale read "unless every node has lost the later map too", and here one node still has that map and is only away. So the wording was weaker. The product was not, by reading: 0.1.0 kept no version outside the store either.

|option|verdict|
|---|---|
|Require the flag with `--etcd`.|Breaks every command line in 0.1.0's guide.|
|A whole members file in a default place.|It also stops a new cluster from forming. Whoever empties etcd and starts afresh, as 0.1.0's runbook says, would be refused because of a file that they never heard of.|
|A second key in etcd.|It is set back with the first.|
|A file in the working directory, like the default `--dir`.|A service's working directory is often `/`, and a person's changes.|
|**A file in `$XDG_STATE_HOME/stripewell`, of which only the version counts.**|Built. A version bears only on its own cluster, so an old file can refuse nothing else.|

The file is named after the controller's address, so the next cluster writes over it and files do not pile up. If it cannot be made, the controller warns and goes on, since it must still repair.

**What is left.** A controller in a container with no volume loses the file when it is replaced, and one that was down during the loss has an old version in it. The fork then takes five things: an accepted loss of most nodes, their old directories, an old store, every newer node away, and such a controller.
That controller has exactly the inputs of a restart with one machine dead. The others could warn it through the store, but not if they start later. [931](931-controllers-pool-their-records.md) narrows that, and lists the rest as a known issue.

**Test.** `a_controller_on_etcd_remembers_an_accepted_loss_with_no_flag` plays the whole history on real processes. Its first version copied the directories back, and the nodes refused them as copies: they must be the same files, as after a remount.
