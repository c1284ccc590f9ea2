# 5160 Stand-ins' caches took a full node's last slack

Subject: memory. Kind: bug. State: current.

**Found by** `the_keys_of_a_dead_node_are_read_though_no_node_has_room_for_their_lanes`, which is k144. In one run of the suite, a node and its files took 98,464 KiB of their 98,304.

**Cause.** Such a node of the development build has 68 MiB of lanes, 14 of heap and 8 of program. The caches' share of 6 MiB came on top, and left nothing.

**A wrong guess.** I blamed the new rebuild's larger queues, and cut those to a quarter near `--memory`. The fullest node then took 96,600 to 98,400 KiB in four runs, against 97,000 to 97,400. That is not kept.

**Fix.** Within 8 MiB of `--memory`, the caches are trimmed at half of their share, unless a large read waits. So no read that fitted before is refused. The fullest node took 94,700 to 95,900 KiB in six runs.

**Cost.** Such a node decodes pages again sooner.

**Tests.** That one, unchanged, and `logs_keep_no_spare_room_near_a_nodes_memory_though_it_is_clear_of_its_bound`.
