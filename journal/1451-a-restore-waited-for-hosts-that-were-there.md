# 1451 A restore waited for hosts that were there

Subject: backups. Kind: bug. State: current.

`restore --lost` was refused for good if a lost lane had a stand-in, even after the missing hosts had come back empty.

**Found by** the simulator, in a sweep of 22,000 fresh seeds: 91003618, 91004654, 91004922, 1000091000482, 1000091001698 and others.

**How it showed.** A node died in a pod with no spare host, so its lanes got stand-ins. Two more died, and all three were started again empty. The restore said to bring nodes back or add hosts, however many were added. The only way on was `accept-loss`, which does not use the backup.

**Cause.** A lane that is given up began again on its present holder, and a stand-in stayed a stand-in. That used to be harmless, since the next plan moved it. But since [1155](1155-lost-lanes-were-given-up-for-a-restore-that-could-not-finish.md) a restore is refused unless every lane takes writes in its very first version, and a halted stripe relieves no stand-in beforehand.

The simulator's operator had at first believed any such refusal, and had fallen back on `accept-loss`. These seeds failed only because a reader of that change (a model) had it count the hosts for itself.

**Fix.** A lost lane leaves its stand-in, and is placed like one whose holder is away. It gets a stand-in again only if no host is free.

**Test.** `lost_lanes_that_had_stand_ins_are_restored_on_the_hosts_that_have_joined_since`.

**Cost.** None: the lane is empty, so nothing is moved.
