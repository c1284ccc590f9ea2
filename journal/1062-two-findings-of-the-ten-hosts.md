# 1062 Two findings of the ten hosts

Subject: failures. Kind: bug. State: current.

An heir took its new clients for a surge, and a pause tipped a noisy node into probation; both causes are read from the logs and the code, and shown only in models.

## A failover that was refused

In [972](972-ten-real-hosts-again.md), one node refused 12,400 requests while another host was down for 5 s. That time 177 data lanes went to all 18 nodes, and so also to parity nodes. In the silent death they went to 14, and nothing was refused.

Admission slows clients down only as far as they ask for more than in calm. A parity node's calm demand is nothing. So when decodes congested its link, all of its new demand counted as a surge, and its pace could fall to a sixteenth of that.

A node that gains cold lanes now begins no pace for 3 s, unless it had one already. The demand of that time counts as calm, and is forgotten with a time constant of 20 s.
To keep it for good would be simpler, but a real surge that came with a failover would then never be paced. The price is that such a surge is paced late.

The refusals did not appear on one machine. With links of 80 Mbit/s neither build refused anything, and with 35 Mbit/s both pods were overloaded before the fault.

## A pause that led to probation

A peer is reported as slow if it was late in ten of twenty ticks. A wait that has not ended counts for up to three. On a noisy network a node may stand at eight, so the first 0.2 s of a pause complete the count, and also lengthen the reported delay.
The controller still counts the node as heard then. That fits the log, where the probation began 66 ms before the node was called silent.

A suspect is now marked only once it has been heard since its delay first stood out. That costs a real verdict one heartbeat.
The first attempt counted from when nothing else stood in the way. In that heartbeat, lanes began to move back to the last slow node, and their transfer put the verdict off by 5 s.

The other probation of that run, of a host that lost a third of its time to the hypervisor, was a true verdict, and is unchanged.
