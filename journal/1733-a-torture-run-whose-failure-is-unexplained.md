# 1733 A torture run whose failure is unexplained

Subject: testing. Kind: bug. State: current.

Seed 550137 of torture failed after seven minutes, since a slot that `status` called lost was still served 30 s later.

Three nodes had been cut off together, and so rightly kept a lease among themselves. Every history was linearizable. Detection took 11 s, and other tests were starving the run's five cores. That this was the cause is a guess.

The same seed then passed 45 minutes on a later build, which explains nothing. Seeds 117625, 184609 and 694926 passed twenty minutes each.

[1967](1967-torture-asked-the-nodes-that-it-had-cut-off.md) has since traced it.
