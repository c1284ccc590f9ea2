# 031 Short turns and even nodes

Subject: map. State: current.

Keep the controller's turns short, and compare loads in whole lanes.

The controller is passive, so both were measured on pretend nodes, by `crates/controller/tests/scripts/figures.rs`.

## Turns

**Problem.** In one pod of 240 nodes the controller stalled for up to a second. A turn that outlasts a lease costs every
node its fast reads, and one of 200 ms restarts the detector's timers. The profile had three peaks:

| cost | now |
|---|---|
| Each change was copied for every node, and compared in full before its bytes were shared. | Nodes share one copy. |
| Every lane of every heavy node was offered to the whole pod, and again after each move. | A lane is considered once in a change, and first against the lightest node that it fits. A change starts 512 moves at most. |
| Blame kept every stalled link in nested maps. | Flat lists, and one pass. |

The longest turn while a twelfth of the nodes die, return and pause, and while every link stalls, without sockets, on a busy machine:

| nodes | to a host | before | now |
|---|---|---|---|
| 240 | 1 | 268 ms | 12 ms |
| 240 | 20 | 108 ms | 15 ms |
| 1,000 | 1 | 417 ms | 18 ms |
| 1,000 | 20 | 359 ms | 56 ms |

Forming the last of these takes 0.3 s, before there is any lease to renew.

**Should a pod be capped in nodes?** With 240 real nodes on 5 cores, 20 to a host gave 47k requests a second and 85,000
sockets, and pods of 24 nodes gave 61k and 6,300. So it would pay. But twelve hosts cannot be split in two at 6+2, and narrower pods
keep more memory spare. Pods would have to cut across hosts, which changes joining, splitting and merging. That is not built:
one node a server carries Kestrel's load, and a wide pod is now slower but no longer unstable.

## Evenness

**Problem.** Slots and memory must stay within 10% of even. Parity lanes alone cannot: at eightfold a node has three or four.
But no promise rests on them alone, and the two that do count were measured at every size on the way to eightfold, and through
some deaths there, in six layouts:

| data lanes a node at founding | sizes over 10%, of 555 | worst in slots | worst in memory |
|---|---|---|---|
| 64 | 24 in slots, 1 in memory | 12.3% | 10.1% |
| **80** | 0 | 9.6% | 9.7% |

No placement can do better at 64: where the mean is 8.98 lanes, some node has 8. There are only 16,384 slots, so a cluster that is
founded on more than 204 nodes has fewer than 80, and reaches ten a node before it has grown eightfold.

**That uncovered an older fault.** When lanes differ by a slot, as they do at most sizes, no two nodes ever tie. So the lot of
`journal/010` was never drawn, and dealing fell into a cycle. Eight nodes at 4+2 that lost two at once were then up to 23.6% from
even in slots, with no host left to move a lane through. Loads are now compared in whole lanes, and the worst of all 28 pairs is 2.5%.
