# 2350 Blame halts no stripe

Subject: failures. State: current.

A holder that the controller still hears never counts towards a halt, so a stripe with more blamed holders than it can replace goes on serving what it can.

## The problem

Ten hosts at 6+2 had three of their 45 links cut, under 2,000 requests a second. Clients and the controller reached every node.

|good within 1 s|reads|writes|
|---|---|---|
|three links, 3 runs|74 to 98%|8 to 65%|
|three hosts cut from three, 2 runs|75 to 93%|17 to 58%|
|three links, with the controller stopped, 2 runs|100%|82 to 89%|

So the controller made things worse. Blame is a vertex cover of the stalled links, and these need three hosts. A stripe that has all three was left with five living places, and was halted.
A halt refuses the keys of every owner that the map calls away, and every write of the stripe. Yet each of those owners reached six of its seven peers, and promise 3 needs only two.

## The options

1. **Blame at most m hosts.** This was the first idea, and it is wrong when the hosts really are cut off. Say that three hosts of 24 lose all their peers. Two are blamed. A few stripes have all three, and can never be rebuilt, so the third is never affordable. Every other stripe with a parity on it then waits for ever, where today it has an heir in half a second. Slack belongs to a stripe, and a verdict to a node.
2. **Plan a stripe that is short as if no node were blamed.** It would also get its layers back from blamed nodes, and leave a halt for them. But one controller may find a node silent that another hears and blames. The first would halt the stripe and the second resume it, for as long as the cut lasts.
3. **Let no halt begin for a holder that is heard.** The stripe replaces nobody, as before, since it has no k living places to rebuild from. Every other stripe replaces its blamed holders, as before. A halt still ends only with k living places, so two controllers cannot take turns.

The third is built, and is one condition in `plan/places.rs`.

## What it costs

A halt has owners retract their unsaved writes, and refuse new ones at once. Without it, a write that needs a broken link waits until its owner gives it up, as it does with no controller.

A stripe that has replaced two blamed holders, and then really loses a third, is still halted. [Detours](2351-a-detour-through-a-third-node.md) make that rare: beside them, a node is blamed only if no third node joins it to its peer.
