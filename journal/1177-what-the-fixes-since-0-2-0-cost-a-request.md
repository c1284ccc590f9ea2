# 1177 What the fixes since 0.2.0 cost a request

Subject: speed. State: current.

The fixes add 3% to 5% to a read's instructions, and about 2% to a pipelined write's.

`cargo xtask counts` gave these instructions at the owner, when the counts were first pinned again:

|request|0.2.0|with the fixes|
|---|---|---|
|`GET`|7,019|7,216|
|`GET`, 16 deep|5,111|5,271|
|`HGET`|7,511|7,710|
|`SET EX`, 16 deep|22,183|22,406|

The path has gained the one exit of requests, the containment of panics, and checks of late and repeated writes. Their shares were not counted apart.

7abd5243 and 80db20bf then ran in turn on a quiet machine, five times each: `up --nodes 10 --code 6+2` on 16 cores, and `bench --keys 500000 --duration 15s --threads 12` on 16 others. Every answer was right.

|build|thousands of requests a second|median|
|---|---|---|
|0.2.0|226, 235, 253, 233, 223|233|
|with the fixes|235, 224, 236, 240, 258|236|

The runs differ by 13% and 15%, so this rules out only a large cost. `bench` names no library, so it does not pay for the guard against repeats. The gateway, memory, and latency in a rebuild were not measured again.

**After the next fixes**, those four counts are 7,389, 5,286, 7,894 and 22,637. That is 5% over 0.2.0 for a lone read, and 2% for a pipelined write. Nearly all of the new cost is paid once in each turn.

A later comparison, at ddbdad28, gave 240, 250, 232, 264 and 242 thousand requests a second, against 222, 227, 273, 261 and 252 for 0.2.0, in alternating runs. The ranges overlap.

With [the table of recent writes](1640-a-late-close-waits-for-its-acknowledgement.md) and the fixes beside it, the four counts are 7,446, 5,279, 7,951 and 22,857: 6% over 0.2.0 for a lone read, and 3% for a pipelined write.
