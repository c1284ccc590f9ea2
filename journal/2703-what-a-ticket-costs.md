# 2703 What a ticket costs

Subject: clients. State: open.

A ticket adds a fifth to a pipelined write's CPU time, and more to its instructions.

The goal is a quarter at most. A `SET` of 256 bytes, 100 deep, from 1,000 clients, took 8.5 µs at its owner and parities together, and 10.2 µs with a ticket. These are medians of five alternating rounds on a quiet machine.
The build before [2700](2700-a-flatter-write.md) was within the goal too when measured so, with 7.5 and 8.5 µs. The earlier figure of 28% came from rounds that did not alternate.
That the older build was the faster here is unexplained. Each build ran once, one after the other, so it may be noise: the newer has 7% fewer instructions for this write, and won every comparison of writes in alternating rounds.

|instructions that a ticket adds, on three nodes|before|after|
|---|---|---|
|one receipt for each client|37%|33%|
|a client with many requests under way in one lane|51%|45%|

The digits of a ticket's numbers are now converted together, and a receipt's place is hashed from whole words.

What remains is a second place in the lane to verify, copy, hash and send. The second row has a third, and its time was not measured.
