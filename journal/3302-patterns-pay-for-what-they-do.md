# 3302 Patterns pay for what they do

Subject: clients. Kind: bug. State: current.

Matching one message against a node's patterns could take a turn of 90 ms. It is now charged for its real work, against a fifth of the old bound.

**Found by** the fuzzer's seed 5, once `MONITOR` had shifted its choices. Twenty clients subscribed to 2,634 patterns like `*\a\a\a…`, and the turn took 85 to 92 ms in three runs of three. `perf` put all of it in the matching.

**Cause.** Each try after a star was charged for the whole pattern. Ordinary patterns fail at their first byte, so the bound had to be 100 ms to let thousands of them through. Patterns that nearly match really took almost half of their charge, and a node matches a message more than once in a turn.

|option|outcome|
|---|---|
|Lower the bound|Not built. It would close subscribers that are served today.|
|Give the passes that only route a message a lower bound|Not built. The last pass alone would be near the limit on a turn.|
|Compare the pattern's last byte first|Not built. It cures this pattern, and not one that ends with a star.|
|**Charge each try for the bytes that it went over, and lower the bound**|Ordinary patterns are charged about a tenth as much, and slow ones the same.|

A test has 25,000 ordinary patterns decided, which is about what the old bound allowed.
