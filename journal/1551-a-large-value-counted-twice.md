# 1551 A large value counted twice

Subject: memory. Kind: bug. State: current.

A value that is being stored counts once among the clients' buffers, so a small node takes the strings that its limits state.

**Who found it.** The fixer of the checks (a model), trying the contradiction Z8 on real processes.

**How it showed.** The limits say that 160 MiB are enough for a string of 8 MiB. At `--memory 256MiB`, that `SET` closed its connection every time. At 128 MiB, so did a `SET` of 5 MiB, and the `RESTORE` of a set of 2.5 MB.

**Cause.** A request in slices may hold a twentieth of the node's memory, and clients are closed once they all hold a sixteenth. But the request also stays in its input buffer, and both counted. So the close came before the request's own limit and its error.

## The fix

What a request in slices holds is not counted up to the length of its input, and up to a twentieth for all such requests together. Long reads count as before.

Two sentences of the limits could not be kept, and were corrected. "Every node takes a payload of 16 MiB" would need a third of a node of 96 MiB, and the bound on memory outranks it. "`RESTORE` takes whatever `DUMP` gives" fails on small nodes for sets, which need 32 B more for each member. Refusing that `DUMP` would have kept such a set from being copied to a larger server.

**Tests.** `a_node_of_160_mib_takes_the_longest_string`, `a_small_node_restores_a_set_that_fits_and_names_the_limit_for_one_that_does_not`. Both failed on the earlier program.

**Cost.** While a large value is stored, clients can hold a ninth of `--memory`, where it was a sixteenth. A string was already copied before its client was closed, so its peak is the same, but lasts longer. A request of over a sixteenth still closes its client with no error.

**A second try.** The same `SET` in a transaction still closed its client, since only the length of `EXEC` was discounted. A tester of the fix (a model) showed that as second-core-2. The queued commands now count as input too, and the first test covers it.
