# 1170 A server's defaults overrode its nodes' settings

Subject: operating. Kind: bug. State: current.

`stripewell server` now reads what its nodes have been given, and passes them a default only where they have nothing.

**Found by.** A tester of the operator's tools (a model), as tools-3.

**How it showed.** With `memory` in the `[node]` table, or `STRIPEWELL_MEMORY`, each node still took its share of seven eighths of the machine.

**Cause.** The server passed its computed values as flags, which outrank the file and the environment. A look for the same mistake found `io-threads`, `listen` and `advertise`.

**Fix.** `ChildSettings` resolves a node's settings with the same code that the node will use. A `memory` that does not fit in a given `total-memory` is refused, as is one `advertise` for several nodes.

**Test.** `no_default_of_a_server_overrides_a_setting_of_its_nodes`.
