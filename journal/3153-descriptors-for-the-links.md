# 3153 Descriptors for the links

Subject: rebuilding. Kind: bug. State: current.

A node holds up to 96 descriptors back for its links, and gives up its bulk connections when it runs out.

**Problem.** Bulk connections could triple the descriptors of a node's peers, and nothing counted them. [An attempt to break gathers](2807-an-attempt-to-break-gathers.md) also left a lane in `TRYAGAIN` for as long as its heir had no descriptor, even in a build with no gathers.

A bound on bulk connections would not have cured the second. An heir must fence holders that it has no link to, and clients take each descriptor that becomes free. So there are three steps, in this order:

1. Bulk connections have a 32nd of the limit in each direction. The pages of further peers go on the links.
2. A dial or an accept for the cluster that finds no descriptor closes a stranger's connection, as before, and failing that takes one that was held back. A client's never does.
3. Any shortage closes every bulk connection, and none is made until all the held descriptors are back.

To close a client instead would lose the outcome of its writes. A node whose links alone need more than its limit still cannot serve.
