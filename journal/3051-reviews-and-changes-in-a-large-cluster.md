# 3051 Reviews and changes in a large cluster

Subject: map. State: open.

A review now costs one pass over the members, and the rest follows what is in doubt. A change of the map still reads the whole map several times.

## Where the time went

Shares of one core in calm, at 4,000 phantoms, by `perf` on a very busy machine. The first column is of a controller that could not keep up, so it understates the need. The machine's load varied between the columns.

||85a6a371|cheaper reviews|and [sentries](3052-a-sentry-for-each-host.md), and cheaper plans|and rarer calm reviews|
|---|---|---|---|---|
|sockets, decoding and waking|0.39|0.54|0.28|0.28|
|recording heartbeats|0.11|0.14|0.08|0.09|
|reviews and plans|0.44|0.24|0.17|0.05|
|in all|0.99|0.98|0.55|0.45|

## Reviews

A review made about 50 searches of B-trees for each member, twenty times a second.

|option|verdict|
|---|---|
|Review only the pods with news.|Not built. In a busy cluster every pod has some late answer to report. Quorums, witnesses and stalled links also cross pods, so each of the detector's parts would need two views.|
|Keep the verdicts, and update them by events.|Not built. A verdict also changes as time passes, so each would need a timer, and a forgotten one would be a failure that is never found.|
|**Gather in one pass, and list the members that are not plainly well.**|Taken. It keeps no state but the last list. Each search of that list is checked against a search of all members in debug builds, and so is each verdict that is left out. Every simulation runs those checks.|

One pass over 4,000 records is still 6 ms when none is in a cache. So above 1,000 nodes, with no news and no doubt, the controller only checks every 50 ms that nobody is late, and reviews every 50 µs for each node. That can put off a probation by 0.15 s, and nothing else.

The checks found no difference in some 1,100 seeds. One seed found a panic in the new code: a roll call can end after the map has dropped its node.

## Changes of the map

|change|why|
|---|---|
|Groups and small hosts are worked out from one pass over the map.|Each of 42 pods read all members about ten times.|
|With nothing to do, a plan is made every 1 ms for each node.|One took 100 ms of each second.|
|A new map goes at once to the nodes whose stripes it changes, and to 256 others in each turn while no vote is open.|4,000 writes take 60 ms, and the owners' step of a failover waited behind those of the parities' step.|
|Sixteen encoded updates are kept, and not one.|The last change made nodes differ in their versions, and encoding then took 30% of the core.|
|A controller does not check and compare a map that it has just made.|2% of a core in a rack's failover.|
|A roll call begins at the end of a turn's reading.|In one run, three of a host's four nodes were found stopped, and the fourth took 1.4 s. The guess is that an older heartbeat was read after the accusation. That was not proved.|

## The status

With `--http`, composing the status took 0.22 s of each second. That passed for a stall, which ends all roll calls, and a rack had heirs after 4.7 s. The controller is now cloned, and another thread composes the status from the copy, for the page and for operators alike. The same rack then took 1.1 s, on the same busy machine.
To clone everything is crude, but a list of what the status needs would be a second place to keep right.

## What is left

- Each version is still cloned, placed, validated, packed and counted whole. That is about 0.1 s of CPU time at 4,000 nodes on a busy machine, however little changes. The cure is still that of [1084](1084-planning-only-what-has-changed.md): a map kept by pod.
- A node that waits on `/readyz` has the controller compose a status on its own thread, once in 4 s at 4,000 nodes. So does `accept-loss`.
- Keepalives are 4,000 writes a second, and a sixth of the calm load.
