# 2501 One rule for the window

Subject: rebuilding. State: replaced in part by 4801.

The window of background pages follows one rule, and is asked for in batches. The pacer of spans, its audit, the floor's own window and the rising targets of each path are gone.

**Problem.** Five mechanisms steered a repair ([136](136-one-window-steered-by-delay.md), [960](960-a-span-is-its-own-probe.md), [1060](1060-a-rebuild-on-shared-cores.md), [1403](1403-a-floor-under-every-rebuild.md), [1414](1414-a-floor-behind-the-clients-queue.md)). The pacer timed spans, and a span is as slow behind a busy source as behind a full link. Each later mechanism undid one such mistake.

**The rule.** After each round, the window grows if pings are under their target and shrinks if they are over, but never below what gives the floor. Spans are not timed at all. A window of less than one span means a rest, as in Swift.

All the tests of the old model of a link pass with their bounds unchanged, and so does the one that recorded a known bug.

## What failed in that model

|try|result|
|---|---|
|Steer by the least of six pings alone.|A thin link has one ping for each span, so the window grew for six rounds too long. Four heirs queued for 32 ms, where 9 are allowed.|
|Let any late ping stop all growth.|Heirs that had fallen into step held 73% of the link for ever, and a late heir got half its share.|
|Make the rest a multiple of the measured delay.|A lull shortened every rest eightfold at once. A multiple of the target passed.|
|Take any lasting delay for others'.|Heirs took each other's floors for clients, and queued for 320 ms. A delay now counts only while the rule is draining the queue.|
|Scale the window by the floor over the last round's rate.|It kept 85% of the floor, since cuts were deeper than steps up. The square root passed.|

**Not built.** A rule like FAST TCP's, which keeps a fixed number of pages in the queue, would need no estimate of others' delay. By arithmetic no such number both keeps a floor behind a queue of 500 ms and spares a link that cannot carry the floor.
The kernel's round trips on the bulk connections would leave the threads' waits out. But a peer on a detour, or of version 3, has no such connection, so the pings would stay as well.

**Limits.** Two constants were fitted to the model, and its tests of a shaped link and of a late heir pass narrowly. A repair still cannot tell another node's raised target from clients' traffic.

## Shaped links

All of ten nodes' traffic, and their clients', went through one token bucket with 0.1 s of queue. Each row is one run.

|bucket|build|protected, s|read p50, ms (calm)|read p99, ms (calm)|
|---|---|---|---|---|
|10 Gbit/s, 0.5 GB a node|0.3.0|5.9|0.71 (0.15)|4.1 (0.84)|
||now|4.5|1.46 (0.15)|5.9 (0.65)|
|1 Gbit/s, 0.1 GB a node|0.3.0|9.9|1.6 (0.10)|6.3 (3.1)|
||now|9.2|2.3 (0.09)|6.0 (2.1)|

The window keeps the queue to a few milliseconds, but the median read waits longer than it did. At 10 Gbit/s the run took 54 CPU s a GB, probably at the bucket's one lock. The `thin` suite, which gives each host a link of its own, was not run again.

## The slow scrub

It checked one span in 0.2 s at most, so a parity node of 8.75 GB took over seven hours. A node of over 0.9 GB now gathers two spans at a time, as often as ends a pass in 45 minutes. That is 19 MB/s on the wire for a real parity node at 6+2, by arithmetic. No whole pass was timed.
A first version hurried beside a stand-in too, and kept emptying its cache, so that large reads never finished. The simulator's scripts found that.
