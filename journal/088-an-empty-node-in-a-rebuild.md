# 088 An empty node in a rebuild

Subject: rebuilding. State: replaced by 093.

A node that joins in mid-rebuild takes parities that are still waiting.

> **Replaced by [093](093-layers.md):** a node that joins takes no part in a rebuild.

**Problem.** A node that is there at a failover is the lightest, and gets the lost lanes. One that comes a moment later, as a restarted process without a state directory does, stood
empty through the whole rebuild ([052](052-240-machines-and-large-nodes.md)). Afterwards, lanes that had only just been rebuilt were moved to it.

These options were weighed by arithmetic, and only the last was built.

| option | for | against |
|---|---|---|
| Give it every unfinished lane | Nothing is moved afterwards. | A decode or a fold reads k times what it rebuilds. All of that would go to one node, where a pod of 24 shares it among 23. |
| Give it some data lanes too | They are two thirds of the work. | Each would be taken over a second time: another outage, `UNCERTAIN` for the writes in flight, and its hot pages cold again. |
| Fill it by planned moves during the rebuild | The mechanism is there. | It adds traffic, and protects nothing sooner. |
| **Give it parities that are still waiting their turn** | No client sees it. The lane would have been moved there anyway. | It takes no part in the data lanes. |

A node takes a parity from one that has at least two more waiting, and only while it would have at most half that node's parities in all. When it finishes one it takes another, so an idle node
does more than an even share, and never has the longest queue. In the controller's script, a ninth node takes an eighth of the lost parities at once.

**Wrong guess.** That the rule for rebalancing, a difference of two lanes, would do. After a second death it also shifted parities among the survivors, and started them over.
