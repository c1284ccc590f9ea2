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

## The result

0.3.0 and 0118bb24 ran in turn, three times each, on 32 otherwise idle virtual cores. Each case had two cores for its controller and one for its phantoms, and the cases ran side by side. The map was in a file, with no TLS. 0.3.0 had an earlier prototype of the phantoms, whose heartbeats are a few bytes shorter and which report no late peers. No running node was misjudged. Cells are the three runs.

||cores in calm|a silent host has heirs, ms|a silent rack, ms|
|---|---|---|---|
|4,000 nodes, 0.3.0|0.96, 0.86, 0.96|2,421, 1,033, 2,005|2,332, 2,706, 2,416|
|**4,000 nodes, now**|0.35, 0.34, 0.31|262, 257, 204|964, **2,062**, 710|
|with `--http`, 0.3.0|0.97, 0.87, 0.98|4,566, 1,180, 2,934|3,438, 1,256, 3,421|
|with `--http` and stray late peers, now|0.40, 0.40, 0.37|230, 232, 208|863, 1,159, 636|
|now, if no node rests|0.66, 0.64, 0.53|424, 409, 323|1,240, 1,027, 828|
|now, with no traffic|0.36, 0.34, 0.32|466, 447, 374|1,254, 980, 978|
|960 nodes, 0.3.0|0.26, 0.24, 0.26|199, 143, 155|292, 638, 386|
|960 nodes, now|0.27, 0.28, 0.26|142, 138, 144|451, 324, 279|
|100 nodes, 0.3.0|0.09, 0.08, 0.09|135, 126, 265|181, 135, 141|
|100 nodes, now|0.06, 0.06, 0.06|118, 118, 119|124, 126, 119|

The goals were half a core, 0.5 s and 1 s. The first two are met in every run. **The rack's is met at the median only**: three of the nine runs with rests missed it. A rack takes three or four versions in a row, each of 0.1 to 0.3 s. The run of 2.1 s was not explained. One run of `measure --quick control/960` on a very busy machine also took 3.1 s for a rack.

So the sentries alone save about 0.3 of a core, and all else another 0.3. **At 960 nodes nothing was saved.** The guess is that waking dominates there, and that the sleep of 0.24 ms between reads is too short to gather much.

The kernel's part of the calm load, for 16,000 reads and 4,000 writes a second, is about 0.15 of a core. The controller takes a little over twice that.

## What is left

- Each version is still cloned, placed, validated, packed and counted whole. That is about 0.1 s of CPU time at 4,000 nodes on a busy machine, however little changes. The cure is still that of [1084](1084-planning-only-what-has-changed.md): a map kept by pod.
- A node that waits on `/readyz` has the controller compose a status on its own thread, once in 4 s at 4,000 nodes. So does `accept-loss`.
- Keepalives are 4,000 writes a second, and a sixth of the calm load.
