# 5054 Slowness was taken for a fault

Subject: clients. Kind: bug. State: current.

A pipeline that advances is no fault, at a node or a gateway.

**Found by** order9-5.

**How it showed.** A client closed 0.3 s into its own 150 scripts of 5 ms, and about 60 ran.

**Cause.** A node did not excuse a pipeline that advanced if its admission was engaged. Any queue that lasts for two surveys engages that, and so the pipeline itself did. Nor did it excuse one whose short waits for backpressure had added up to 0.2 s. A gateway timed each wave as a whole.

**Fix.** A node withholds the excuse only while it refuses requests, or for waits that need a fault. A gateway times the silence of the link that it waits on. A refusal that calls for a new map ends the excuse, and so does a silence of 0.2 s, even once that is over.

**What is not the gateway's.** The find's second case sends 300 KB behind `CLIENT REPLY OFF`, and closes at once. A gateway refuses that command, the closed socket answers the error with a reset, and its kernel discards what it has not sent. 62 scripts are the 128 KiB that had arrived. Any server that replies loses those. To hold replies back while the socket has more input would only move that size, and only on loopback. So the guide now says it.

**Cost.** See [5050](5050-claims-keep-an-order-and-drop-nothing.md). A node that is silent for 0.2 s still counts as a fault, whatever the reason.

**Tests.** `a_long_queue_of_a_client_s_own_at_a_node_is_no_fault` and `a_slow_wave_that_advances_at_a_gateway_is_no_fault`. The second replaces a test of this bug that delayed all of a node's packets by 0.25 s, which no gateway can tell from a pause.
