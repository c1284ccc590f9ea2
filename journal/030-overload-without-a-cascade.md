# 030 Overload without a cascade

Subject: overload. State: replaced in part by 101.

Silence all over a pod is congestion, and is waited out.

> **Replaced in part by [101](101-one-estimate-of-trouble.md):** one estimate of the pod's trouble now sets the wait for silence.

**Problem.** On twelve small machines whose network dropped packets, living nodes were taken for silent 455 times in three
minutes, and keys were refused for two (`journal/021`).

**Reproduced** on one machine: 48 nodes at 6+2 on 12 host labels, in a network namespace whose loopback is narrow.

```sh
unshare -n
ip link set lo up mtu 1500
stripewell up --nodes 48 --nodes-per-host 4 --code 6+2 &
stripewell bench --keys 100000 --phases load
tc qdisc add dev lo root tbf rate 200mbit burst 64k limit 1m
stripewell bench --keys 100000 --phases run --loaded --threads 1 --connections 4 --pipeline 4 \
    --zipf 0 --read-share 0.3 --timeout 10s --duration 30s
```

**Wrong guess.** That the detector was the whole fault. With only its patience changed, the link stayed full and
a few requests a second got through, long before anything was evicted. Counting the packets showed what filled it:

| the nodes' own traffic | what changed |
|---|---|
| The slow scrub: 55 to 75 MB/s in an idle cluster, whatever the network had to spare | It rests for 5 s after any link of its node has stalled. |
| Each link that was stuck for a second was dialled again, and sent its whole backlog again: 1,700 connections a second. The closed sockets went on sending too. | A node waits 250 ms for each link that is stalled, from 1 s to 8 s. A link's old connection is reset, not drained. |
| A node that lagged the map asked every peer for it, and each might send all of it. (Read in the code, not counted.) | It asks one peer a tick. |

The scrub mattered most: 76 requests a second without its rest, and 1,811 with. Slower dialling and the reset together gave
1,050 against 897 on a link of half the width, and a third of the `UNCERTAIN`s.

**The detector** must tell congestion from faults that look like it.

| sign of congestion | verdict |
|---|---|
| Many links are stalled | Already used, for up to 3 s. It cannot be given more: a rack that is cut off looks the same, and must be evicted. |
| An evicted node turns out to be alive | Not built. It comes after the harm, and one pause after another gives it too. |
| **Links recover by themselves, between nodes that never missed a beat** | Chosen. A broken link stays broken and a paused node stops beating, so neither gives it. |

Three such links with no host in common, within 5 s, make a pod *congested* until 5 s after the last three. There, silence
counts after 10 s, and no lane is moved for evenness. Proof of death is never delayed. A node that beats is blamed only for a
stall that is 10 s old and twice as old as the third-worst host's. A plain 10 s was tried first: all the stalls came of age
together, and nodes were blamed hundreds of times.

**Results**, one run each, on 5 cores. "Before" is the commit that this work began from, so the other changes since are in the
difference too.

| nodes, link | build | called silent or cut off | lanes evicted | halts of a stripe | requests a second |
|---|---|---|---|---|---|
| 48, 200 Mbit/s | before | 60 | 555 | 546 | 29 |
| | now | 0 | 0 | 0 | 5,979 |
| 240 on 12 hosts, 500 Mbit/s | before | 325 | 0 | 2,738 | 145 |
| | now | 0 | 0 | 0 | 14,733 |
| 48, 30 Mbit/s, 32 deep | now, but never calling a pod congested | 51 | 558 | 682 | 14 |
| | now | 0 | 0 | 0 | 608 |

No answer was wrong in any. In the last row 15% of packets were dropped, and some keys had no answer for the whole run.

**The price.** A machine that loses power while its pod is congested keeps its keys out for 10 s. Nodes that are short of CPU
can look congested too: 240 that started at once on 5 cores did, for 11 s. A pod of under six hosts is never called congested.

`crates/controller/tests/scripts/congestion.rs` has the tests; four of the five fail without the detector's part.
