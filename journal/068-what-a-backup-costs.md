# What a backup costs, and how fast it is restored

**Goals.** With a backup, at most 10% more CPU, 0.02x more memory and 1.25 times the p99. A restore at 200 MB/s a node. `cargo xtask measure backup` measures each.
