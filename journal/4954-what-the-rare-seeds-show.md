# 4954 What the rare seeds show

Subject: testing. State: open.

Some failures of [4700](4700-what-the-fixes-of-0-4-0-leave-open.md), and k142, were traced. None is mended, and none lost a write.

## A full network (k142)

`searches_for_relays_do_not_keep_a_network_full` was played with 40 seeds on 45095994. Three failed, each because a living node lost its keys. No search for a relay was to blame.

|seeds|what happened|a way to mend it|
|---|---|---|
|15, 29|One node was called silent 0.2 to 0.3 s after the links had filled, which only a roll call can do so soon. Its host's other node was not. No hiccup had ended yet, so [the rule for a stalling pod](3601-a-roll-call-as-the-network-fills.md) did not apply. This is the known issue of a queue that forms at once.|Before a lone node loses data lanes, ask its host's other nodes whether they hear it, as a [canvass](4951-a-death-in-a-busy-pod.md) does.|
|17|A host was put on probation 2.2 s after its pod was calm again, for answers of 108 ms.|Not traced further.|

## A partial cut

Two seeds of 300 failed the audit of a partial cut on a build from midway, and none of 1,100 on later builds. In both, one write to a hash waited for over the audit's second, while other keys of its lane were served.
Its node was out of memory: it refused space 85 and 194 times in that second. In one of them a long script's journal was committed and rolled back 191 times. So the cut is probably not the cause, but a write that is tried again at a full lane, and gets no `OOM` meanwhile.

The seeds of sick hosts (k146) did not recur in those 1,400, and were not looked for further.
