# 1732 A new controller accepted any drain

Subject: operating. Kind: bug. State: current.

A drain waits until every working node has told the controller what it holds.

**Found by** a tester (a model) who reviewed [1721](1721-a-drain-asks-the-nodes-own-rule.md), as third-protection-2.

**How it showed.** A drain that was refused at 109% was accepted just after the controller had restarted.

**Cause.** Nodes send their statistics once a second, and one that had sent none counted as empty.

**Fix.** The request waits for them, as it already did for nodes that are unheard.

**Cost.** Such a drain takes up to a second longer.

**Test.** `a_drain_waits_until_the_nodes_have_said_how_full_they_are`.
