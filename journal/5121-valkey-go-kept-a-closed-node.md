# 5121 valkey-go's second map kept a closed node

Subject: clients. Kind: bug. State: current.

A pipeline's message was uncertain, and never sent, long after a drain.

**Found by** bounds10-2. [5110](5110-valkey-go-swapped-two-writes.md) had caused it.

**Cause.** The package's map held the nodes' clients, and was read again only after its own failures. The library had closed one of them meanwhile, and its error does not say that nothing was sent.

**Fix.** The map holds addresses. They are looked up in a list of the library's nodes that is at most a second old. A try for any other address is not sent, and has the map read.

**Cost.** One list of the nodes a second, while such pipelines are sent.

**Test.** `no_pipeline_goes_to_a_node_that_other_calls_have_seen_leave`, in `clients/packages/tests/scenes.py`.
