# 1727 Memory after growth and a reshape

Subject: memory. Kind: bug. State: open.

A reshape leaves each node about 3 MiB of heap and code, so a cluster of the assured size takes 1.50x afterwards, and only very small nodes pass 1.7x.

**Found by** a developer (a model), in [1081](1081-from-ten-hosts-to-240.md): 240 nodes of 34 MiB took 1.84x, where a new cluster took 1.73x.

**The account.** Ten nodes at 4+2 grew to forty, and changed to 6+2. These are KiB for each node, 25 s later, in one run of a development build.

||formed so|grown and reshaped|
|---|---|---|
|lanes' files|10,368|10,277|
|the program's pages|7,918|8,467|
|private memory|4,958|7,415|
|the same with the C library's allocator|4,035|5,529|
|live blocks of one node's heap, by heaptrack|2,586|3,107|
|open files and sockets, as a number|379|390|

So nothing grows with the data, and only half a megabyte is in use. The rest is pages that the allocator keeps, or that a few blocks pin. 1081's guess was links to former peers, and they are at most eleven sockets here.

**At the assured size.** Eight nodes at 4+2 grew to sixteen of 180 MB, and took 1.64x. After the change to 6+2 they took **1.50x**, where a new cluster takes about 1.49x.

**What was tried.** We had the allocator collect, from a debugger, in two of those nodes. That gave back 1.1 and 1.2 MiB, which is 0.03x of 1081's nodes. It would leave them at 1.81x, and is 0.007x at the assured size. So no further trigger was added to the one near a node's bound.

**What is left.** A process takes 15 to 20 MiB whatever it holds. At 6+2 the promise leaves a third of the raw data for that, so nodes with under about 60 MB cannot keep it, new or reshaped.

**Test.** `known_bug_nodes_with_little_data_pass_the_promise`.
