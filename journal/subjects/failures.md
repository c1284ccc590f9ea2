# Nodes that fail, pause and come back: decisions

<!-- generated -->

- [011 A detector that is quick on proof and slow on doubt](../011-the-detector.md). Proof of death replaces a node at once; silence needs witnesses and time. *Replaced in part by [030](../030-overload-without-a-cascade.md) and [101](../101-one-estimate-of-trouble.md).*
- [033 Closing a killed node's ports first](../033-closing-the-ports-first.md). A killed node's ports close before its memory is freed, so that it does not look frozen.
- [054 Catching up: a replay of deltas, not a record of written pages](../054-catching-up.md). A node that comes back is sent a replay of deltas, rather than the pages that changed. *Replaced by [093](../093-layers.md).*
- [055 Lanes that outlive their process](../055-lanes-in-files.md). Lanes live in files on a tmpfs, with an undo log. *Replaced in part by [093](../093-layers.md).*
- [058 State directories, for operators](../058-state-directories-for-operators.md). Count the files once, say when a node is safe to stop, and exit at once on `SIGTERM`.
- [059 The price of a state directory](../059-the-price-of-a-state-directory.md). Three tunings of the undo log gained nothing. *Replaced in part by [060](../060-a-delta-written-once.md).*
- [060 A delta that is written once](../060-a-delta-written-once.md). A lane's log is the only copy of its unsaved deltas.
- [082 Slow nodes: who is slow, and when to leave it alone](../082-slow-nodes.md). Peers time each other, and a slow host is put on probation. *Replaced in part by [2600](../2600-one-rule-for-slow-hosts.md).*
- [083 Timeouts that follow the pod](../083-timeouts-that-follow-the-pod.md). The wait for a silent node follows the pod's recent hiccups. *Replaced in part by [100](../100-the-plain-policy.md) and [101](../101-one-estimate-of-trouble.md).*
- [084 A restart with no takeover](../084-a-restart-with-no-takeover.md). A stopped node that is back promptly resumes, with no takeover. *Replaced in part by [093](../093-layers.md).*
- [092 Saved writes that were lost with two machines dead](../092-the-known-losses.md). Each loss lay between two ways back, and the checks believed the nodes. *Replaced in part by [093](../093-layers.md).*
- [093 Layers](../093-layers.md). A replaced holder stays in the map, and comes back by taking in what its heirs changed.
- [096 Layers on ten machines](../096-layers-on-ten-machines.md). A node is given back 8 MiB of changes at a time, which keeps waits short and heals a parity node in seconds.
- [100 The plain policy](../100-the-plain-policy.md). Half a second of silence replaces a node, and slowness never does. *Replaced in part by [093](../093-layers.md).*
- [101 One estimate of a pod's trouble](../101-one-estimate-of-trouble.md). One record of hiccups sets the wait for silence, there is one probation, and the timers are in one file.
- [102 No host is blamed for the store's own traffic](../102-the-stores-own-traffic.md). Nobody is named as slow during a transfer; a long fill rests so that a suspect can be judged.
- [137 Noise is not slowness](../137-noise-is-not-slowness.md). A short wait that other hosts have too names nobody. What one slow host costs the others.
- [138 A congestion that narrows](../138-a-congestion-that-narrows.md). Two links keep a congestion going, since all of a group's links end at two parity nodes.
- [720 k must be greater than m](../720-k-must-be-greater-than-m.md). The codes 2+2, 2+3 and 3+3 are refused, with advice on what to use for the hosts at hand.
- [722 Lanes that nothing can vouch for](../722-lanes-that-nothing-can-vouch-for.md). If the nodes that have lost their memory could have gone on without the survivors, the survivors' lanes are served only on an operator's word.
- [781 An heir goes on with its lane](../781-an-heir-goes-on-with-its-lane.md). An heir that comes back opens its own layer again, so a restart costs neither the rebuild's progress nor a second lane's room.
- [834 A lost zone](../834-a-lost-zone.md). With `lost-rack rebuild`, the living zones take a lost zone's lanes after 10 s, which brings writes back and gives up the lost zone's copies, so it is off by default. *Replaced in part by [2550](../2550-recorders-for-a-lost-zone.md).*
- [871 A failover dials nobody](../871-a-failover-dials-nobody.md). The driver keeps an authenticated, unused connection to each node of the pod, and gives it to the next dial.
- [880 Roll calls](../880-roll-calls.md). A peer's overdue lease answer prompts the controller to call the accused host's roll, so a silent host loses its parities in about 45 ms and its data lanes 80 ms later.
- [882 Starved and lossy hosts](../882-starved-and-lossy-hosts.md). A host that keeps stopping, or that loses packets, goes on probation as a whole within about a second, and its data lanes are taken over and not moved. *Replaced by [2600](../2600-one-rule-for-slow-hosts.md).*
- [961 What a change of the map costs](../961-what-a-change-of-the-map-costs.md). Applying a map takes a node under 1 ms; the stalls came from handshakes with P-384, from a wait to join, and from twenty nodes' messages on four cores.
- [962 Owners stay while stops are brief](../962-owners-stay-while-stops-are-brief.md). After two brief stops in 20 s, a pod replaces only parities early, which nearly halves what noisy hosts cost and ends their errors.
- [1061 A saturated host](../1061-a-saturated-host.md). A host that carries far more than its share and has a queue is waited for longer, which ends the repeated replacements of a hot host, but not the first if the queue forms at once. *Open.*
- [1063 A restart with no ASK](../1063-a-restart-with-no-ask.md). A restarted node gets its data lanes in one version, and is shown to clients only once it has read that, so a rolling restart refuses no write; with eight cores a pod then meets nearly every goal.
- [1201 A panic costs one request](../1201-a-panic-costs-one-request.md). A panic in a command or in maintenance rolls back one transaction, where it used to end the owner and then each heir.
- [1409 Two bugs that need a redesign](../1409-two-bugs-that-need-a-redesign.md). A zone whose lanes were rebuilt cannot help after a second is lost, and a few large keys in each lane take too much parity. *Open.*
- [1458 Writes in two zones cannot outlast one of them](../1458-no-memory-can-outlast-two-zones.md). No design keeps every key through a second zone's loss under `lost-rack rebuild` within the promised memory, and the partial ones save too little. *Open.*
- [1605 Why a zone that was away cannot help](../1605-two-zones-that-write-cannot-outlast-one.md). Under `lost-rack rebuild`, no design within the promised memory keeps every key through a second zone's loss, and the best partial one would save almost nothing. *Open.*
- [2350 Blame halts no stripe](../2350-blame-halts-no-stripe.md). A holder that the controller still hears never counts towards a halt, so a stripe with more blamed holders than it can replace goes on serving what it can.
- [2351 A detour through a third node](../2351-a-detour-through-a-third-node.md). A link that falls silent opens one more connection through a node that reaches its peer, so a partial cut is mended in 0.16 s below every protocol, with no verdict.
- [2352 A restart with no controller](../2352-a-restart-with-no-controller.md). A restarted node that no controller admits takes its lanes back by a version of the map that its peers vote on, as they already do to reopen a reshape's slots.
- [2550 Recorders for a lost zone](../2550-recorders-for-a-lost-zone.md). Each place of a lost zone gets a follower in each living zone that holds only its changes, so writes go on and a second zone's loss still costs nothing once the first is back.
- [2600 One rule for slow hosts](../2600-one-rule-for-slow-hosts.md). Peers count the deadlines that each host misses, and one that keeps missing far more than its pod is put aside until it is prompt. That replaces three detectors, which between them let a sick host keep its lanes.
- [2704 Edits, surveys and restores against Valkey](../2704-edits-surveys-and-restores-against-valkey.md). Five million answers of real clusters matched Valkey's, through kills, expiry, a full memory and restores.
- [2960 An attempt to break overload and restarts](../2960-an-attempt-to-break-overload-and-restarts.md). Overloads, restarts with no controller and sick hosts were tried from outside on real processes: no answer was wrong, but an idle node that is cut off calls itself overloaded, and a sick relay can put a sound host aside. *Open.*
- [3055 Trying to break the stages of a probation](../3055-trying-to-break-the-stages-of-a-probation.md). A separate check of [3100](../3100-a-cure-no-dearer-than-the-illness.md) on real processes found no wrong answer and no loss. It found that a large host with long stops can have its data lanes taken and given back again and again.
- [3100 A cure no dearer than the illness](../3100-a-cure-no-dearer-than-the-illness.md). A slow host loses only its parities at first, to heirs that fetch nothing. Every remedy that copies bytes waits until the illness has lasted as long as that remedy would.
- [3102 A rebuild's handshakes held up the takeover](../3102-a-rebuilds-handshakes-held-up-the-takeover.md). An heir of a data lane now waits 0.25 s before its rebuild, as a parity's did, and a silent host's keys are served again as soon as in release 0.3.0.
- [3470 An attempt to break hubs and a gateway's refusals](../3470-an-attempt-to-break-hubs-and-a-gateways-refusals.md). Hubs and a gateway's refusals were tried from outside on real processes: no answer was wrong, but a burst can close subscribers with no fault, links never return to their hubs, and transactions still queue in a gateway. *Open.*
