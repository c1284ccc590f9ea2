# 212 A drain that ended by itself

Subject: operating. Kind: bug. State: current.

Drains are kept by address until they are cancelled.

**How it showed.** Three nodes were drained, and said to be free to stop. They were cut off for 36 s, came back, and took a full share. Stopping them lost a fifth of the keys.

**Cause.** The flag belonged to the member. A node that restarts, or is dropped after 30 s of silence, joins as a new member.

**Fix.** The map's settings keep the drained client addresses, and a member's flag follows from them. A merge of two timelines keeps the drains of both. `drain --cancel` works with no node at the address.

**Cost.** A field in the map. A node that is drained in order to be restarted, and a replacement at its address, now need `drain --cancel`. The runbook, the rolling upgrade's test and torture do that.

**Test.** `a_drain_outlasts_its_node_until_it_is_cancelled`.
