# 100 The plain policy

Subject: failures. State: replaced in part by 093.

Half a second of silence replaces a node, and slowness never does.

> **Replaced in part by [093](093-layers.md):** a replacement spends no protection, so a slow node's parities are replaced at once, and no wait guards a stripe's last slack.

**Problem.** Two rules bought latency with protection. In a calm pod a node was replaced after 0.15 s of silence ([083](083-timeouts-that-follow-the-pod.md)), and a slow
node was replaced in every stripe that kept k+1 whole lanes ([082](082-slow-nodes.md)). A living node that is replaced counts as a failure until its heir is whole or it has caught up.
So two deaths at that moment, which the code is meant to survive, lost keys. bcef162, from before both rules, kept them.

Eight real nodes at 4+2 with 40,000 keys, under load. The repair rate was lowered to 64 KiB/s, so that small lanes took as long as large ones.

| the node | and then two machines die | at 75b45f2 | now |
|---|---|---|---|
| pauses for 0.2 s, in a pod that has been calm for 11 s | as it wakes | 4 of 4 runs lose 17% to 19% of the keys | 0 of 8 |
| runs for 10 ms in every 50 | 6 s later | 4 of 4 lose 8% to 11% | 0 of 8 |

The pause left its stripes a parity short for 0.22 s. The slow node did so for the whole rebuild, which takes minutes with large nodes. It had every saved write when it was replaced,
and was not allowed to bring them back.

| option | verdict |
|---|---|
| Keep both rules, and state the exception in the promises | That is what we had. The promise of m failures then rests on the detector's guesses. |
| Replace a slow node only in its parities, which are what slow the others' writes | Still spends a parity in a third of its stripes at 4+2. |
| Let a replaced node's pages and its heir's count as one lane | Would make a needless replacement free. It is a redesign of how a place changes hands, and no policy of the detector. It was built next: [093](093-layers.md). |
| **Silence replaces after half a second, and a slow node's lanes leave by planned moves** | Chosen. |

A slow node that has lost its places in a pause now takes them back like any other, since that is the quickest way to protection. They then leave by planned moves.

**What went.** The search for early silence, the pod's longest hiccup, the nodes' reports of overdue answers with the extra heartbeats that carried them, four timers, and the rule
`slow-keeps-slack`, which had nothing left to guard.

**The price.** A frozen node keeps its keys out about 0.35 s longer. Writes wait for a slow node until its lanes have been copied, where they were quick again after a second or two.

**Wrong guess,** in 083: that an early replacement "costs no more than a catching up". It counted the traffic, and not the parity that is missing meanwhile.
