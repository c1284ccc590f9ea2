# 1083 The lanes of vacant roles lie in runs

Subject: map. State: open.

Servers of four nodes now keep to four ranges a master through growth, drains and replacements, but a cluster that formed with no groups does not.

## The problem

[783](783-a-small-slot-map.md) left up to 6.8 ranges a master in a pod with vacancies, and blamed the vacancies. A listing of the owners showed something else: most ranges were single lanes, which three choices had scattered.

1. Lanes went home in the order of their stripes' ids, which the golden ratio spreads over the slots. Where the band stopped a node half way, the rest lay everywhere. They now go in the order of the slots.
2. Once every node that could take a homeless lane had its share, they took turns lane by lane. A node may now get 4% ahead to extend a run.
3. A node that had four moves at once began four ranges. It now begins one only while it has no other move.

## What each gains

These are ranges a master, from the real controller with scripted nodes, with 5% in the second. *9x4* is nine hosts of four nodes.

|changes|6+2, formed on 9x4|grown to 11x4|6+2, 16x1 grown to 17|10+2, formed on 13x4|grown to 16x4|6+2, 12x4 with two hosts dead|
|---|---|---|---|---|---|---|
|none|6.8|6.3|9.8|7.9|9.2|5.7|
|1|6.7|4.4|5.4|7.9|4.6|5.7|
|2|3.9|5.8|9.8|3.7|9.0|5.7|
|3|7.1|4.1|7.8|7.5|7.0|5.8|
|offering a lane to every node, and not the eight lightest|6.8|6.2|9.8|7.9|9.2|5.7|
|trades|4.4|5.1|8.2|5.2|7.7|4.7|
|**1, 2 and 3**|3.5|3.7|4.1|3.5|3.8|5.8|
|all five|3.5|3.6|4.1|3.5|3.8|4.4|

A join moves as many lanes as before, within 6%, in 0.8 to 1.2 times as many rounds.
With 4%, growth from 9 hosts to 40, one at a time, never passes 3.9. Growth from 12 to 96 with 2,730 stripes gives 3.1, and a drain 2.8 to 3.0.

## What failed

- **Trades** were the first guess: once a pod is at rest, two nodes swap stray lanes (7f8e5440). They stick, since a host bars the other lanes of its stripe. After two deaths they took 165 moves in place of 43. They were removed.
- With 5% in the second change, a drain of one node in 23 took 158 moves, where `status` had foretold 137. With 4% it takes 152, and with none 149.
- Without groups, the third change let a new node's parities get ahead of its data lanes. It now applies only with groups.

## Reshapes

The 9 to 60 ranges of [981](981-blocks-of-a-reshape.md) all came from one node a host. With four, even before these changes:

|hosts and codes|ranges a master|
|---|---|
|12 grow to 96, then 6+2 to 10+2|2.1, then 3.3|
|10 grow to 48, then 4+2 to 10+2|1.8, then 1.6|
|24 go from 4+2 to 10+2, 6+2 and 4+2|1.1, 1.7 and 2.2|

## Still missed

**A cluster that formed with under 2(k+m) nodes.** Eight single nodes at 4+2 have 7.6 ranges a master after one join, and 72 once groups begin at twelve. That is under 600 ranges. The same stripes cannot merge.
Both have one cause: the k lanes of a stripe lie at unrelated slots, and no move or reshape parts them. Two cures were worked out, and neither was built.

- *Sort the lanes by reshaping several times.* That is an external sort with 3% of the keys at hand: three passes for 200 stripes at 4+2, and five at 10+2. Each pass copies every key.
- *Form with the slots as a table of k rows, and give node i the i-th part of them.* Each node still has one range, and neighbouring stripes stay neighbours. But with eight nodes at 4+2, the same four would share all their data lanes' stripes, and only four of seven could be heirs of a node's keys.
  Three parts for each node, in different orders, would spread that at three ranges a master. This is the one to try. It does nothing for clusters that exist.

With one node a host, a pod of 17 to 19 has 4.0 to 4.6, and pods of 30 had 12 after a change to 10+2. While two of twelve hosts are dead, there are about six.
