# 255 A lane's limit follows from its slots

Subject: memory. Kind: bug. State: current.

Lanes with two slots refused writes at 5 TB.

**How it showed.** On 240 servers at 6+2, evenly spread keys got `OOM` in eight slots from 5.05 TB, though the guide's size is 7.8 TB.
At 6 TB, no slot could take a key of 250 MB.

**Cause.** 16,384 slots go to 16,380 data lanes, so four lanes have two slots. A lane could take only 1.25 times the mean lane of its node.

**Fix.** A node's limits count slots, not lanes. A lane may take the even share of the node's heaviest stripe, and a quarter of the node's
spare memory besides, which is over 400 MB on such a server. It still may not exceed that spare memory, since it must fit on one heir.

**Cost.** None that was measured. A lost lane can be larger than before, and so has fewer heirs to choose from.

**Test.** `six_terabytes_and_a_few_large_keys_fit_on_240_servers` works the limits out on the real first map of 960 nodes.
