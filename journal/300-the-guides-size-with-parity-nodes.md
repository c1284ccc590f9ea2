# 300 The guide's size with parity nodes

Subject: memory. State: current.

The narrowest pods hold an eighth less than the formula, not a tenth.

**How it showed.** When pods got [parity nodes](128-parity-nodes.md), a test's twelve small nodes had to take 100 values of 1 MB, where they had taken 200. It was not known whether the guide's sizing still held.

**What we measured.** Values of 4 KB were written until the first `OOM`, with one node a host.

|pod|lanes, over the guide's formula|with 16 MiB a node set aside|parity's share, and its ideal|
|---|---|---|---|
|12 nodes of 256 MiB at 4+2|0.82|0.88|0.339, 0.333|
|16 nodes of 192 MiB at 6+2|0.80|0.88|0.258, 0.250|

**Cause.** A group's lost lanes can go only to the hosts outside it, which costs a tenth in these narrowest pods. Parity nodes fill first, by the 2% that a parity is longer than its mean lane.
The guide said "up to a tenth less", and left out the 16 MiB of the program. The test's values are so few that most stripes have one or two, so parity is two thirds of all, and a third of the nodes hold it.

**Fix.** The guide says an eighth, names the 16 MiB, and says that a few huge keys fill the parity nodes first. No limit changed, and the test's 100 stays.
