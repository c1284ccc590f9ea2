# 253 Planted directories

Subject: security. Kind: bug. State: current.

The backup's directory and the controller's are checked for their owner.

**How it showed.** Another user of the machine made the backup's directory first, and could then read every value. In a controller's `--dir`, that user's link named `lock` had the controller empty any of its files.

**Cause.** Only state directories were checked for their owner. A node that ran as root even gave its folder to the directory's owner, as `restore` does on purpose when it stages keys.

**Fix.** `--dir` is checked as a state directory is. A node checks its backup's folder, and all above it, before each write. A directory with the set-group-id bit is still shared on purpose, if root or the node's user owns it, or its group is one of the node's. Only an operator's command gives a folder away.

The example settings now reach etcd over TLS, a controller warns of plain HTTP beyond loopback, and systemd never gives up on a controller. The exporter's example user can no longer list, kill or track.

**Cost.** Nodes that run as root no longer back up to another user's directory. `status` shows the error.

**Tests.** `a_node_stores_nothing_in_a_directory_that_another_user_has_planted`, `a_directory_that_another_user_could_have_planted_links_in_is_refused`.
