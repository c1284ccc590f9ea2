# 960 A span is its own probe

Subject: rebuilding. State: current. Replaces: 881, 913.

A node that needs only one span in flight sets its rate by the time that its own spans take, which cuts what a silent host costs to about a third, and brings protection back 10% to 30% later.

## The problem

A record of every request showed that only 20 to 40 ms of a silent host's cost was the failover. The rest was the rebuild: 1% to 9% of requests were late in most of its seconds.

- With [rests of 6 ms at most](913-a-shorter-rest-for-a-busy-host.md), two heirs overfilled a link of 170 Mbit/s even at their floor. So pacing was in effect off.
- A ping leaves with the request, and is answered ahead of the pages. It never sees the 4.5 ms that its own span then queues.
- The window grew by a quarter every 20 ms, while its signal, the least of six pings, lagged by 100 ms.

## The design

The rest between spans is now the state. Two slow spans in a row cut the rate by 12% to 50%. It then grows by 80% a second, and ever faster. On a shaped link, staying just under the rate keeps tokens in the bucket, so most spans queue for nothing.
Above one span, [the window](136-one-window-steered-by-delay.md) is as before.

- **A node that rests longer bears more delay**, a tenth of its rest. Without that, one node of a model took the link, another reached its floor and raised its target, and the queue grew to over 100 ms.
- **Waits for a core widen the margin.** The node knows them by how late its own median tick is.
- **The decodes of an index rest too.** Each block used to be replaced as it arrived, just when clients' backlog needed the cores. Two deaths' longest wait fell from 0.27 to 0.21 s.
- **No calm round trip is learnt while another node of the host takes in a lane.** After a pause, the woken host's queue stood at 4 ms, and then at 10 ms. That this was the cause is reasoned: the runs before and after differ by less than their noise.

## Measured

The pod is that of [880](880-roll-calls.md), on four cores of a shared machine. Its noise is large: calm p99 ranged from 1.2 to 33 ms between runs. Each figure is one run.

|build|fault|pod time lost, ms|read p99, ms|protected, over the links' floor|
|---|---|---|---|---|
|before|one silent host|147|17.4|1.81|
||two|811|21.7|1.94|
|the rate alone, with a margin of 2.5 ms|one|55; 303 in noise|7.2; 20.3|2.26; 3.58|
||two|82|5.9|2.32|
|with leeway, and a margin that follows the round trip|one|28, 32|4.7, 6.3|1.97, 1.89|
||two|111, 72, 131|6.7, 5.8, 8.9|2.17, 2.03, 2.34|
|**with the slowest path's margin, and patience**|one|61, 67, 21|9.7, 7.4, 6.3|1.99, 2.34, 2.11|
||two|123, 889, 408|9.6, 21.4, 13.9|2.24, 2.50, 2.51|
|the same, with a margin that no raised target widens|one|170, in noise|19.3|2.21|
||two|1,146, 692, in noise|29.5, 21.2|2.90, 2.61|

[962](962-owners-stay-while-stops-are-brief.md) has three runs of that last build on another machine.

The third build looks the best, and was not kept. It forgot its quickest span every second, and in a model without noise the link never drained, so that figure crept up until pacing had ended. And by reasoning, one source with turns of 10 ms would have held it at its floor.
The last build lost because in the model a steady delay of 6 ms, of others' making, held it at 2% of the link for good.

## The tests

The model of a link was a fluid, in which a rest cost nothing, and so it could not see 913. It now queues whole spans, and three of its bounds had to widen with that.
Eighteen heirs may queue for 9 ms and not 7. Several nodes may each add one span to a lone node's queue. A repair with no slack uses 95% of the link, and not 99%, in the second in which the delay jumps.

## What is left

- **Rebuilds on shared cores are no quicker than in 913.** Its torture recovered in 13.1, 0.7, 10.5 and 26.8 s, and in a second run in 14.5, 17.4 and 1.0 s. Between those, the build before took 10.9, 13.0 and 14.3 s. Torture calls 30 s a stall.
  So the allowance for waits for a core shows a gain only in the model. Whether the median tick is late enough there to widen the margin has not been traced.
- A source whose turns *become* long in the rebuild, while its quickest pings stay prompt, can hold an heir at about 0.5 MB a second. A separate check saw 1 MiB a second on saturated cores. To try two spans now and then, and see if they take twice as long, would tell that from a full link.
- A perfectly steady queue of the heirs' own making still raises their targets, and with them the margin.
- A parity still fills only from the data lanes, and two lost lanes are still read twice. The busiest link alone needs about 1.55 times the floor, so no pacer reaches 1.5.
