# The journal

One entry for each key decision: the problem, the options with their numbers, the choice, and the wrong guesses. An entry describes the code of its day, and this index
marks those that a later entry has replaced. [The design](../docs/design.md) describes the present code. Entries before 046 use [older names](046-plain-names.md#reading-older-entries),
and those before 092 say that a node is *evicted* where we now say *replaced*.

## Start with these

1. [The main job and the target](001-main-job-and-target.md): what the store is for.
1. [Code the keys and the index too](002-code-the-index-too.md): why memory is coded, and not objects.
1. [Takeover and decode](003-takeover-and-decode.md): how a torn stripe is mended.
1. [Where the built protocol departs from the modelled one](018-where-the-built-protocol-departs.md): what the model missed.
1. [Leases from the stripe](045-leases-from-the-stripe.md): how a paused node is kept from stale reads.
1. [Layers](093-layers.md): why a false death costs no protection.
1. [The simulator](015-the-simulator.md): how we know that any of it works.
1. [Where the CPU goes, and what would win it back](050-where-the-cpu-goes.md): what a write must cost.

## Goals and figures

- [results/](results) has every run of `cargo xtask measure`, with its goals, baselines and misses.
- [records/](records) has the goals and misses as they stood before the first release: [memory and speed](records/performance.md), [scale](records/scale.md) and [operating](records/operating.md).
- [studies/](studies) has the models that the first entries cite, and the scripts for separate machines.

## Writing an entry

Begin with the number and title, a line like the second below, and one sentence for the index. Then run `cargo xtask journal`, which writes the rest of this page.
The state is `current`, or `open` while the problem stands. `Replaces` is optional.

```
# 712 A title in plain words

Subject: map. State: current. Replaces: 207, 522.

What was decided.
```

<!-- generated -->

## The idea, and the stripe's protocol

- [001 The main job and the target](001-main-job-and-target.md). Optimise memory over raw data first, for small values behind stock clients.
- [002 Code the keys and the index too](002-code-the-index-too.md). Code whole lanes, keys and index included, rather than values alone.
- [003 Takeover and decode](003-takeover-and-decode.md). After a crash, fence the owner and undo to the lowest position; decode without locks. *Replaced in part by [086](086-a-cold-key-in-one-round-trip.md).*
- [018 Where the built protocol departs from the modelled one](018-where-the-built-protocol-departs.md). Map gossip, one stream a peer, retraction and checksums close four holes that the model left. *Replaced in part by [045](045-leases-from-the-stripe.md).*
- [043 Three things that went unnoticed](043-bounds-and-checks-that-were-missing.md). Bound what is in flight, try the store with writes, and check every page on a schedule.
- [045 Leases from the stripe](045-leases-from-the-stripe.md). A stripe's own holders grant read leases, so reads need no controller.
- [061 Leases from the parities, and a hole that they uncovered](061-leases-from-the-parities.md). An owner asks its parities for leases first, and the others only when it must.
- [086 A cold key in one round trip](086-a-cold-key-in-one-round-trip.md). Decode the index first, and a cold page directly from any k holders.
- [209 A layer's reply was longer than any frame](209-a-reply-longer-than-any-frame.md). Long messages are sent in parts.
- [210 A repaired checksum cost the lane](210-a-repaired-checksum-cost-the-lane.md). The digest of the checksums is counted again.
- [222 A flip during a transaction was sealed in](222-a-flip-in-a-transaction-was-sealed-in.md). The commit verifies its pages once more.
- [224 A request that had partly arrived ran under an earlier lease](224-a-partial-request-ran-under-an-earlier-lease.md). A request arrives with its last byte.
- [250 One expired field made a living node's hash unreadable](250-an-expired-field-blocked-its-hash.md). A stalled lane has the time witnessed, with no controller.
- [275 A read returned a flipped bit](275-a-read-returned-a-flipped-bit.md). Reads check their pages by default.
- [505 A page that changed during a read](505-a-page-that-changed-during-a-read.md). A read verifies its pages again before it is answered.
- [506 A restart ended a hurried scrub](506-a-restart-ended-a-hurried-scrub.md). The state directory says that one is due.
- [530 A restart just after a parity was mended](530-a-restart-just-after-a-parity-was-mended.md). The directory is marked before the checksums are mended.
- [531 A flip in a read can stop its node](531-a-flip-in-a-read-can-stop-its-node.md). Open. No answer is wrong. *Replaced by [850](850-a-transaction-on-copies.md).*
- [540 A page that changed was parsed](540-a-page-that-changed-was-parsed.md). Open: the node stops, and nothing wrong is shown or kept. *Replaced by [2023](2023-a-damaged-page-fails-no-request.md) and [2023](2023-a-damaged-page-fails-no-request.md).*
- [562 No descriptor to mark a scrub with](562-no-descriptor-to-mark-a-scrub.md). The mark is a rename.
- [623 A probe hid a damaged page](623-a-probe-hid-a-damaged-page.md). It tells every lane what is yet to be filled.
- [830 An heir that never ran](830-an-heir-that-never-ran.md). No epoch is confirmed until its heirs have been heard from, so m holders can prove that a dead heir saved nothing, and the former holder comes back without it.
- [850 A transaction on copies](850-a-transaction-on-copies.md). A transaction works on private, verified copies of its pages, and goes on in the lane itself only beyond 256 KiB of them.
- [1082 Nodes reopen a reshape's slots by themselves](1082-nodes-reopen-closed-slots.md). If no controller switches a closed batch in time, one of its holders holds the vote on the next version of the map.
- [1407 Unheard heirs outlive a restart](1407-unheard-heirs-outlive-a-restart.md). A node keeps the heirs that it has never heard from in its state directory, so it can still testify after a restart.
- [1460 Three outages that stay](1460-three-outages-that-stay.md). A takeover in a full tmpfs, slots that switch in a disaster, and a burst that is taken for silence were each looked at again, and none is fixed. *Open.*
- [1607 Three bugs that lose nothing, and stay](1607-three-bugs-that-lose-nothing-and-stay.md). The status behind a firewall that rejects had a trial which was not kept, and a broken return and switching slots were only reasoned about. *Open.*
- [1608 An old lease and a new clock](1608-an-old-lease-and-a-new-clock.md). A write that stores nothing because its expiry has passed now needs a lease from after that expiry.
- [1965 Reads of slots that are switching](1965-reads-of-slots-that-are-switching.md). A closed source that asks its targets whether they have switched could serve most reads in a disaster, but it brought expired keys back, and was not kept. *Open.*
- [2023 A damaged page fails no request](2023-a-damaged-page-fails-no-request.md). A large request whose page changes under it is rolled back and runs again, where it got an error or hung its node.

## Nodes that fail, pause and come back

- [011 A detector that is quick on proof and slow on doubt](011-the-detector.md). Proof of death replaces a node at once; silence needs witnesses and time. *Replaced in part by [030](030-overload-without-a-cascade.md) and [101](101-one-estimate-of-trouble.md).*
- [033 Closing a killed node's ports first](033-closing-the-ports-first.md). A killed node's ports close before its memory is freed, so that it does not look frozen.
- [054 Catching up: a replay of deltas, not a record of written pages](054-catching-up.md). A node that comes back is sent a replay of deltas, rather than the pages that changed. *Replaced by [093](093-layers.md).*
- [055 Lanes that outlive their process](055-lanes-in-files.md). Lanes live in files on a tmpfs, with an undo log. *Replaced in part by [093](093-layers.md).*
- [058 State directories, for operators](058-state-directories-for-operators.md). Count the files once, say when a node is safe to stop, and exit at once on `SIGTERM`.
- [059 The price of a state directory](059-the-price-of-a-state-directory.md). Three tunings of the undo log gained nothing. *Replaced in part by [060](060-a-delta-written-once.md).*
- [060 A delta that is written once](060-a-delta-written-once.md). A lane's log is the only copy of its unsaved deltas.
- [082 Slow nodes: who is slow, and when to leave it alone](082-slow-nodes.md). Peers time each other, and a slow host is put on probation. *Replaced in part by [100](100-the-plain-policy.md).*
- [083 Timeouts that follow the pod](083-timeouts-that-follow-the-pod.md). The wait for a silent node follows the pod's recent hiccups. *Replaced in part by [100](100-the-plain-policy.md) and [101](101-one-estimate-of-trouble.md).*
- [084 A restart with no takeover](084-a-restart-with-no-takeover.md). A stopped node that is back promptly resumes, with no takeover. *Replaced in part by [093](093-layers.md).*
- [092 Saved writes that were lost with two machines dead](092-the-known-losses.md). Each loss lay between two ways back, and the checks believed the nodes. *Replaced in part by [093](093-layers.md).*
- [093 Layers](093-layers.md). A replaced holder stays in the map, and comes back by taking in what its heirs changed.
- [096 Layers on ten machines](096-layers-on-ten-machines.md). A node is given back 8 MiB of changes at a time, which keeps waits short and heals a parity node in seconds.
- [100 The plain policy](100-the-plain-policy.md). Half a second of silence replaces a node, and slowness never does. *Replaced in part by [093](093-layers.md).*
- [101 One estimate of a pod's trouble](101-one-estimate-of-trouble.md). One record of hiccups sets the wait for silence, there is one probation, and the timers are in one file.
- [102 No host is blamed for the store's own traffic](102-the-stores-own-traffic.md). Nobody is named as slow during a transfer; a long fill rests so that a suspect can be judged.
- [137 Noise is not slowness](137-noise-is-not-slowness.md). A short wait that other hosts have too names nobody. What one slow host costs the others.
- [138 A congestion that narrows](138-a-congestion-that-narrows.md). Two links keep a congestion going, since all of a group's links end at two parity nodes.
- [201 A long pause counted as a failure](201-a-long-pause-counted-as-a-failure.md). Witnesses keep what cannot be saved, and no timer drops a layer.
- [203 A refused connection was taken as proof of death](203-a-refusal-was-taken-for-a-death.md). It hastens a replacement, and drops no layer.
- [208 A damaged page did not call back the layer that would repair it](208-a-damaged-page-called-no-layer-back.md). A stripe is short if one page is.
- [220 A node that went back to a snapshot gave old values](220-a-node-that-went-back-to-a-snapshot.md). A peer or a controller that has heard a later state makes it give up its lanes.
- [239 A slow controller that never decided](239-a-controller-that-stalls.md). A stall is left out of each wait, and restarts none.
- [240 Links that never reconnected on a slow path](240-links-on-a-slow-path.md). A dial ends by itself, and the old connection serves until the new one is open.
- [241 Two racks that replaced each other for ever](241-two-racks-that-took-turns.md). A stall keeps a node away whoever hears its other end.
- [242 Nodes that only the controller could not hear](242-nodes-heard-through-their-peers.md). Peers relay their reports, and pass them the map.
- [243 Hosts that were cut off together in a congestion](243-hosts-cut-off-in-a-congestion.md). They are not each other's excuse, and `status` tells of long stalls.
- [245 Blame that halted healthy stripes](245-blame-that-halted-stripes.md). Blame newcomers first, and as few hosts as will do.
- [270 A refusal was never checked again](270-a-refusal-was-never-checked-again.md). An idle link that was refused is dialled again.
- [297 A link that was begun again, taken for proof of a snapshot](297-a-link-begun-again.md). A peer that the map has dropped gets no second link.
- [326 Two controllers that took turns](326-two-controllers-that-took-turns.md). A death that another controller has refuted is not declared again.
- [331 A snapshot that a controller could have told, and did not](331-a-snapshot-that-went-unnoticed.md). Only a controller that was listening confirms, and the map is a proof too.
- [350 A predecessor that was taken for a successor](350-a-predecessor-taken-for-a-successor.md). With no record of its earlier ids, a node takes no map for proof of a snapshot.
- [410 A stand-in that was promoted after its end](410-a-stand-in-that-was-promoted-after-its-end.md). Its lane, which nobody had, kept the owner from coming back.
- [411 An heir that keeps crashing](411-an-heir-that-keeps-crashing.md). Its layers are harmless, unless they fill the only spare. *Replaced by [781](781-an-heir-goes-on-with-its-lane.md).*
- [412 A probation with nothing to compare](412-a-probation-with-nothing-to-compare.md). A node with one peer calls none slow.
- [414 Layers that kept idle hosts from a narrow stripe](414-layers-that-kept-idle-hosts-from-a-narrow-stripe.md). Those of ended processes give way.
- [442 A node that stalls most of the time](442-a-node-that-stalls-most-of-the-time.md). It is never blamed, but it is found slow.
- [485 A controller that deferred for ever](485-a-controller-that-deferred-for-ever.md). One that cannot call the roll stops waiting after 30 s. *Replaced by [700](700-a-vote-on-each-version.md).*
- [486 A cut that congestion excused](486-a-cut-that-congestion-excused.md). A stall that is older than the congestion still keeps a node out.
- [500 Living layers above an ended one](500-living-layers-above-an-ended-one.md). They give way too, in a stripe with no quorum.
- [502 A halt that waited for a silent node](502-a-halt-that-waited-for-a-silent-node.md). A link to it keeps no other node out.
- [629 A place went back to an ended process](629-a-place-went-back-to-an-ended-process.md). Open: a narrow stripe can have two places on a host. *Open.*
- [655 A snapshot that passed for a merge](655-a-snapshot-that-passed-for-a-merge.md). An owner aligns with a parity only if it knows of every saved write. *Replaced by [700](700-a-vote-on-each-version.md).*
- [666 A far node was never admitted](666-a-far-node-was-never-admitted.md). The read need only follow its first call.
- [720 k must be greater than m](720-k-must-be-greater-than-m.md). The codes 2+2, 2+3 and 3+3 are refused, with advice on what to use for the hosts at hand.
- [722 Lanes that nothing can vouch for](722-lanes-that-nothing-can-vouch-for.md). If the nodes that have lost their memory could have gone on without the survivors, the survivors' lanes are served only on an operator's word.
- [781 An heir goes on with its lane](781-an-heir-goes-on-with-its-lane.md). An heir that comes back opens its own layer again, so a restart costs neither the rebuild's progress nor a second lane's room.
- [834 A lost zone](834-a-lost-zone.md). With `lost-rack rebuild`, the living zones take a lost zone's lanes after 10 s, which brings writes back and gives up the lost zone's copies, so it is off by default.
- [871 A failover dials nobody](871-a-failover-dials-nobody.md). The driver keeps an authenticated, unused connection to each node of the pod, and gives it to the next dial.
- [880 Roll calls](880-roll-calls.md). A peer's overdue lease answer prompts the controller to call the accused host's roll, so a silent host loses its parities in about 45 ms and its data lanes 80 ms later.
- [882 Starved and lossy hosts](882-starved-and-lossy-hosts.md). A host that keeps stopping, or that loses packets, goes on probation as a whole within about a second, and its data lanes are taken over and not moved.
- [961 What a change of the map costs](961-what-a-change-of-the-map-costs.md). Applying a map takes a node under 1 ms; the stalls came from handshakes with P-384, from a wait to join, and from twenty nodes' messages on four cores.
- [962 Owners stay while stops are brief](962-owners-stay-while-stops-are-brief.md). After two brief stops in 20 s, a pod replaces only parities early, which nearly halves what noisy hosts cost and ends their errors.
- [1061 A saturated host](1061-a-saturated-host.md). A host that carries far more than its share and has a queue is waited for longer, which ends the repeated replacements of a hot host, but not the first if the queue forms at once. *Open.*
- [1062 Two findings of the ten hosts](1062-two-findings-of-the-ten-hosts.md). An heir took its new clients for a surge, and a pause tipped a noisy node into probation; both causes are read from the logs and the code, and shown only in models.
- [1063 A restart with no ASK](1063-a-restart-with-no-ask.md). A restarted node gets its data lanes in one version, and is shown to clients only once it has read that, so a rolling restart refuses no write; with eight cores a pod then meets nearly every goal.
- [1076 A node that was set back filled new parities](1076-a-snapshot-that-filled-new-parities.md). While a node waits to learn whether it has been set back to a snapshot, it now helps no new holder to become whole.
- [1201 A panic costs one request](1201-a-panic-costs-one-request.md). A panic in a command or in maintenance rolls back one transaction, where it used to end the owner and then each heir.
- [1218 A damaged tree is never followed](1218-a-damaged-tree-is-never-followed.md). A damaged collection is dropped without a look at its nodes, since its references may lead to other keys' bytes.
- [1360 A starved host raised its own bar](1360-a-starved-host-raised-its-own-bar.md). The roll calls of a host that keeps stopping are timed by the usual wait of its first stop, since each stop lengthens that wait.
- [1409 Two bugs that need a redesign](1409-two-bugs-that-need-a-redesign.md). A zone whose lanes were rebuilt cannot help after a second is lost, and a few large keys in each lane take too much parity. *Open.*
- [1456 A zone with one host stopped repairs](1456-a-zone-with-one-host-stopped-repairs.md). With `lost-rack rebuild`, a zone now counts for as many lanes as it has living hosts, up to m, where one host used to count for m.
- [1458 Writes in two zones cannot outlast one of them](1458-no-memory-can-outlast-two-zones.md). No design keeps every key through a second zone's loss under `lost-rack rebuild` within the promised memory, and the partial ones save too little. *Open.*
- [1605 Why a zone that was away cannot help](1605-two-zones-that-write-cannot-outlast-one.md). Under `lost-rack rebuild`, no design within the promised memory keeps every key through a second zone's loss, and the best partial one would save almost nothing. *Open.*
- [1760 A burst ended a slow node's time as a suspect](1760-a-burst-ended-a-slow-nodes-time-as-a-suspect.md). A slow node in a noisy pod is now named even if bursts of traffic keep making it busy for a moment.

## State directories

- [204 A full tmpfs cost lanes](204-a-full-tmpfs-cost-lanes.md). No change begins without its room; writes get `OOM` instead.
- [205 A start on a tight tmpfs deleted a layer](205-a-tight-tmpfs-deleted-a-layer.md). The holes of a sparse file stay holes.
- [211 A flip in a log's header was never found](211-a-flip-in-a-logs-header.md). Each tick checks the header, and mends it.
- [218 Old lane files were believed](218-old-lane-files-were-believed.md). The directory counts every commit of every lane.
- [247 An heir aborted when its tmpfs filled](247-an-heir-aborted-when-its-tmpfs-filled.md). It caches what it has no room for, within a bound.
- [248 A `SIGBUS` after a log had spilled](248-a-sigbus-after-a-spill.md). Pages of zeros are allocated whether or not the lane is kept.
- [251 With their maps lost, nodes waited for a dead host](251-lost-maps-and-a-dead-host.md). A node with no map reports the version that its lanes followed.
- [252 Lanes took every file descriptor](252-lanes-took-every-file-descriptor.md). Beyond a quarter of the limit, files are opened only for a moment.
- [267 A look back spilled an heir's lane](267-a-look-back-spilled-an-heirs-lane.md). A lane that does not grow takes no room.
- [330 Reads that needed room in a tmpfs](330-reads-that-needed-room.md). A holder with no room is treated like one that is away.
- [332 Old files under a living node](332-old-files-under-a-living-node.md). Headers are compared at each tick and commit, and a process believes only its own copy of the checksums.
- [413 A lane whose files could not be made](413-a-lane-whose-files-could-not-be-made.md). It counts as a failure.
- [513 No start on a full tmpfs](513-no-start-on-a-full-tmpfs.md). A node with no directory yet waits for room.
- [518 Heirs took the room of the logs](518-heirs-took-the-room-of-the-logs.md). A node's room lacks its files and what is yet to be stored in them.
- [575 No inode for the last file](575-no-inode-for-the-last-file.md). A new node waits for that one too.
- [626 A lock that outlived its node](626-a-lock-that-outlived-its-node.md). It is released before its file is closed.
- [645 A delta of an old log](645-a-delta-of-an-old-log.md). A delta is checked after each use. The node still exits.
- [646 A commit hid an old log from the next start](646-a-commit-hid-an-old-log-from-the-next-start.md). A header that was found old keeps its old count.
- [784 Old bytes beyond a lane's end](784-old-bytes-beyond-a-lanes-end.md). A lane zeroes its reserved room as it grows into it.
- [851 A redo cursor](851-a-redo-cursor.md). Owners and parities commit a delta first and then add it behind a cursor, so a write no longer copies and hashes its old bytes into the undo file.
- [1602 A lane waits for its files](1602-a-lane-waits-for-its-files.md). A new lane whose files cannot be made for a shortage takes no message until they can, so a full tmpfs never makes a restart a failure.
- [1606 A takeover asked for room that it never used](1606-a-takeover-asked-for-room-it-never-used.md). A restarted owner no longer waits for room to align with tails that it cannot choose, though a cut that nobody has room to keep or retract still waits. *Open.*
- [1819 A flip in one log cost another lane](1819-a-flip-in-one-log-cost-another-lane.md). One flipped bit in a lane's log could make a restarted node drop a different, sound lane.

## Rebuilding

- [026 Pacing a rebuild, and the width of a pod](026-pacing-a-rebuild.md). Pace a rebuild at its senders, and give a pod 24 hosts. *Replaced in part by [035](035-windows-that-follow-the-path.md).*
- [034 What is left of an outage: the lease and the queue](034-what-is-left-of-an-outage.md). Run waiting requests dry and read ahead, so that a cold lane's decodes overlap. *Replaced in part by [045](045-leases-from-the-stripe.md).*
- [035 Windows that follow the path, and who goes first](035-windows-that-follow-the-path.md). Size a rebuild's windows by what the path delivers, and repair stripes with no slack first. *Replaced in part by [136](136-one-window-steered-by-delay.md).*
- [087 What a rebuild costs](087-what-a-rebuild-costs.md). Larger batches and fewer copies take a rebuild's CPU to 0.6 of what it was.
- [088 An empty node in a rebuild](088-an-empty-node-in-a-rebuild.md). A node that joins in mid-rebuild takes parities that are still waiting. *Replaced by [093](093-layers.md).*
- [094 What layers cost](094-what-layers-cost.md). Four lanes share a node's window of spans. Fills against folds, and the time to heal a pause or a restart.
- [126 Heirs, and the order of a fill](126-heirs-and-fills.md). A lost host's lanes go to the nodes with the fewest to rebuild, and a new host gets its data lanes first.
- [129 The first second of a failover](129-the-first-second.md). Four changes to cold keys were tried, and none was kept. *Replaced by [139](139-what-a-cold-key-fetches.md).*
- [133 Failures at real size, and a run on 240 machines that collapsed](133-real-size-and-240-machines.md). Ten hosts of 16 GiB miss most goals, and the guide's layout is still unproven on 240.
- [134 Each link's share of the room for background pages](134-shares-of-the-room-for-pages.md). Equal shares stay, since larger ones rebuilt no sooner.
- [136 One window of background pages, steered by delay](136-one-window-steered-by-delay.md). The node that asks for pages paces them by the delay of its pings, so nodes share a link with no message.
- [139 What a cold key fetches](139-what-a-cold-key-fetches.md). No read-ahead in the stripe, and no wait for a hole or for expired keys.
- [140 A rebuild's CPU beside its floor](140-a-rebuild-beside-its-floor.md). The benchmark measures the floor too; larger writes through TLS.
- [141 Why a return keeps keys out](141-why-a-return-keeps-keys-out.md). The wait is the time to fetch the changed pages; nothing was changed.
- [246 A stand-in needs no room](246-a-stand-in-needs-no-room.md). It decodes on demand, into a bounded cache.
- [367 A scrub beside a stand-in that is only a cache](367-a-scrub-beside-a-cache.md). The stand-in decodes what the scrub asks for.
- [368 Stand-ins in each other's racks](368-stand-ins-in-each-others-racks.md). A provisional stand-in keeps no heir out of its rack.
- [519 Room was given twice](519-room-was-given-twice.md). An heir that awaits its length keeps its room.
- [580 Room was still given twice](580-two-stand-ins-in-one-room.md). The controller keeps room for every stand-in that a node may choose.
- [581 The scrub kept the borrowed room](581-the-scrub-kept-the-borrowed-room.md). Only reads prolong what a cache borrows.
- [582 A moved lane took no room](582-a-moved-lane-took-no-room.md). A lane counts before its takeover ends.
- [592 A stand-in that was never rebuilt](592-a-stand-in-that-was-never-rebuilt.md). A new parity's retries took the bandwidth of the rebuild that it waited for.
- [780 A read that a stand-in never finished](780-a-read-that-a-stand-in-never-finished.md). A large read may use private memory when the tmpfs is full, and is refused with its cause when the node's memory is.
- [881 A window below one span](881-a-window-below-one-span.md). A node whose window is under one span rests between spans, which cuts read p99 in a rebuild on full links to about a third, with no later protection. *Replaced by [960](960-a-span-is-its-own-probe.md).*
- [913 A shorter rest for a busy host](913-a-shorter-rest-for-a-busy-host.md). A paced rebuild rests for 6 ms at most, and not 40, since waits for a core held it at its floor; it is still slower on shared cores than before pacing. *Replaced by [960](960-a-span-is-its-own-probe.md).*
- [960 A span is its own probe](960-a-span-is-its-own-probe.md). A node that needs only one span in flight sets its rate by the time that its own spans take, which cuts what a silent host costs to about a third, and brings protection back 10% to 30% later.
- [1060 A rebuild on shared cores](1060-a-rebuild-on-shared-cores.md). A node that waits for cores takes no rests, and one whose cuts bring no relief starts again at full speed, so a crowded machine is protected about as soon as under 0.1.0. *Open.*
- [1371 One good tick shows no recovery](1371-one-good-tick-shows-no-recovery.md). A cold read passes over a holder that was late in either of its last two judged ticks.
- [1403 A floor under every rebuild](1403-a-floor-under-every-rebuild.md). A node checks by experiment that its rests are needed, and a repair yields to clients only down to the rate that ends it in five minutes.
- [1413 A busy source says so](1413-a-busy-source-says-so.md). A node tells its peers how long its clients hold its thread, so that they do not take that wait for a full link.
- [1414 A floor behind the clients' queue](1414-a-floor-behind-the-clients-queue.md). A repair keeps its floor however long others make the network's queues, and limits only what it adds to them.
- [1729 What quicker rebuilds cost clients](1729-what-quicker-rebuilds-cost-clients.md). A rebuild under load now takes under half as long as in 0.2.0, and in two runs of three its reads' p99 was nearly three times as high.

## The map and placement

- [004 Leases, the control plane and placement](004-control-plane-and-placement.md). Controllers keep one map in a store, and stripes stay within pods. *Replaced in part by [045](045-leases-from-the-stripe.md).*
- [010 Placement: lightest first, ties by lot](010-placement.md). One rule places every lane: the lightest node that the failure domains allow.
- [012 A store that forgets](012-a-store-that-forgets.md). Nodes are the map's backup, and forked maps are merged stripe by stripe. *Replaced in part by [045](045-leases-from-the-stripe.md).*
- [014 The stores, and the controller's process](014-the-stores-and-the-controllers-process.md). etcd gets changes and snapshots; a file gets the whole map. *Replaced in part by [045](045-leases-from-the-stripe.md).*
- [031 Short turns and even nodes](031-short-turns-and-even-nodes.md). Keep the controller's turns short, and compare loads in whole lanes.
- [032 Room when there is no choice](032-room-when-there-is-no-choice.md). In a narrow pod, each node bounds its parities so that a lost host's lanes will fit.
- [089 Few peers, and a rebuild that stays wide](089-few-peers.md). Form a ring, and prefer existing links, so that a node has eight peers. *Replaced by [128](128-parity-nodes.md).*
- [090 What a large server runs](090-what-a-large-server-runs.md). A server runs one node for every four cores.
- [127 Writes through two failures](127-writes-through-two-failures.md). The map remembers failed nodes for a week, so that a failure does not lower the limit on writes.
- [128 Parity nodes](128-parity-nodes.md). Cut a wide pod into groups of k data nodes and m parity nodes, so that a data node has two peers.
- [135 A backup that remembered versions which the cluster had forgotten](135-versions-that-outlive-a-timeline.md). Versions follow the clock in nanoseconds, so that they pass those of a timeline that nobody remembers.
- [206 The reserve follows the racks](206-the-reserve-follows-the-racks.md). A full cluster in four racks was never repaired.
- [207 A fork of the map cost places, or whole nodes](207-a-fork-cost-places.md). The side that never ran yields, and has freed nothing. The living speak for the dead. *Replaced by [700](700-a-vote-on-each-version.md).*
- [219 A cluster in the place of another](219-a-cluster-in-the-place-of-another.md). A new cluster needs `init`, and a node's map needs half of its members. *Replaced by [721](721-an-empty-store-takes-only-a-named-cluster.md).*
- [260 Pods that a restart dissolved](260-pods-that-a-restart-dissolved.md). A pod is not merged while its nodes may be restarting.
- [285 Layouts that depended on the cluster's id](285-layouts-that-depended-on-the-cluster-id.md). A new pod takes the best of several rosters.
- [345 The reserve for racks starved a large pod](345-the-reserve-for-racks-starved-large-pods.md). A stripe's racks are counted once for each map.
- [487 Strangers on the recorded ports](487-strangers-on-the-recorded-ports.md). `up` removes the members file with the map.
- [495 A refused request that ended a fork](495-a-refused-request-that-ended-a-fork.md). The list names what the merge would drop, and only a request for all of it ends the wait. *Replaced by [700](700-a-vote-on-each-version.md).*
- [522 A forgotten move and a narrow code](522-a-forgotten-move-and-a-narrow-code.md). A stripe goes on without k of its holders only once half of the nodes know. *Replaced by [700](700-a-vote-on-each-version.md).*
- [588 A narrow fork that was never merged](588-a-narrow-fork-that-was-never-merged.md). A side that has won no vote yields. *Replaced by [700](700-a-vote-on-each-version.md).*
- [589 A node that a merge lists again](589-a-node-that-a-merge-lists-again.md). A peer that has forgotten it says so, and it takes a new id. No stream is begun twice.
- [591 The lesser side's map was written back](591-the-lesser-sides-map-was-written-back.md). One that has won a vote stays. *Replaced by [700](700-a-vote-on-each-version.md).*
- [594 A node that voted twice](594-a-node-that-voted-twice.md). After a gap in the store's reads, a restarted node counts against. *Replaced by [700](700-a-vote-on-each-version.md).*
- [595 A merge that undid a vote](595-a-merge-that-undid-a-vote.md). A node's map shows nothing of a later vote. *Replaced by [700](700-a-vote-on-each-version.md).*
- [627 A timeline that nothing remembered](627-a-timeline-that-nothing-remembered.md). Open: no rule can tell it from a blackout. *Replaced by [722](722-lanes-that-nothing-can-vouch-for.md).*
- [640 Voters that came back too soon](640-voters-that-came-back-too-soon.md). To undo a change of the voters is a change too. *Replaced by [700](700-a-vote-on-each-version.md).*
- [641 A side that concedes](641-a-side-that-concedes.md). The store's side gives up its votes before it yields. *Replaced by [700](700-a-vote-on-each-version.md).*
- [642 A fork that was merged only once](642-a-fork-that-was-merged-only-once.md). An unsettled place goes by its lowest layer. *Replaced by [700](700-a-vote-on-each-version.md).*
- [643 A merge hid that a lane had left](643-a-merge-hid-that-a-lane-had-left.md). A node looks for missed versions below its own too. *Replaced by [700](700-a-vote-on-each-version.md).*
- [644 An owner behind a lost heir](644-an-owner-behind-a-lost-heir.md). It keeps its pages, even if it was restarted in the fork. *Replaced by [700](700-a-vote-on-each-version.md).*
- [667 A dead holder cannot concede](667-a-dead-holder-cannot-concede.md). A parity need not. Open if it is an owner. *Replaced by [700](700-a-vote-on-each-version.md).*
- [668 A replaced owner had not conceded](668-a-replaced-owner-had-not-conceded.md). An owner's layer must report too. *Replaced by [700](700-a-vote-on-each-version.md).*
- [669 A witness of the side that yielded](669-a-witness-of-the-side-that-yielded.md). No cut is chosen while a fork may run. *Replaced by [700](700-a-vote-on-each-version.md).*
- [670 A move that only the lesser side ended](670-a-move-that-only-the-lesser-side-ended.md). Open: a narrow fork is then never merged. *Replaced by [700](700-a-vote-on-each-version.md).*
- [700 A vote on each version of the map](700-a-vote-on-each-version.md). Nodes choose each version's successor by single-decree Paxos before it is stored, so the map has one timeline and the merge of forks is gone.
- [701 One vote for each place](701-one-vote-for-each-place.md). Each place of each stripe is one vote, so any failure that the stripes survive leaves a majority, and the voters need no placement of their own.
- [702 A disaster that no quorum can record](702-a-disaster-that-no-quorum-can-record.md). With no quorum, a controller tells the status and the nodes which members are away, so that both behave as in a halt though the map stands still.
- [713 A repair that waited for doubted nodes](713-a-repair-that-waited-for-doubted-nodes.md). Seed 91008099 of release 0.1.0 was stuck in the old vote of narrow codes, which the vote on each version has replaced.
- [714 Empty nodes refused an earlier version](714-empty-nodes-refused-an-earlier-version.md). A process that has never had a map keeps its votes on every version, so that the last resort still works after a set-back. *Replaced by [831](831-nodes-that-wait-are-shown-the-map.md) and [831](831-nodes-that-wait-are-shown-the-map.md).*
- [721 An empty store takes only a named cluster](721-an-empty-store-takes-only-a-named-cluster.md). A controller with no map takes only the cluster that `--cluster`, its store or its members file names, and forms a new one only on an operator's word and with no trace of another.
- [782 Nodes are weighed by their memory](782-nodes-are-weighed-by-their-memory.md). A node's load is its slots over its room for lanes, so a server with smaller nodes adds to a cluster's capacity.
- [783 A small slot map](783-a-small-slot-map.md). Groups take stripes in runs, and each place stays on one node of its group. That leaves two or three ranges a master, but up to seven in a small pod with vacancies.
- [800 A separate check of the vote and of readiness](800-a-separate-check-of-the-vote-and-readiness.md). No change is proposed while the store cannot be written, the last resort waits for an operator if most state directories may come back, and two kinds of bystander no longer hold `/readyz` up.
- [831 Nodes that wait are shown the map](831-nodes-that-wait-are-shown-the-map.md). While no majority can admit them, nodes are sent the map before they join, which ends two known issues and the memory of earlier votes.
- [832 Timelines that the vote cannot settle](832-timelines-that-the-vote-cannot-settle.md). The members file records the latest version, so old state directories cannot fork the map after their loss was accepted, and a store that is set to an abandoned version gets the nodes' map.
- [921 A controller on etcd records the version](921-a-controller-on-etcd-records-the-version.md). With `--etcd` and no `--members-file`, a controller keeps the map's latest version in its user's state folder, so the fork of 832 is closed by default.
- [931 Controllers pool their records](931-controllers-pool-their-records.md). One controller's record of an accepted loss now stops every controller from undoing it, and the history in which no trace can be reached is a known issue, where it was an exception to a promise. *Open.*
- [971 What a change of the map costs](971-what-a-change-of-the-map-costs.md). Every node still has the whole map, but gets each change once, in under a third of the bytes, and saves only the change. *Open.*
- [980 Another code or number of stripes, by copying keys](980-reshape.md). One mechanism splits, merges and recodes: the keys of a few old stripes are copied into new ones, and one version of the map switches their slots.
- [981 Which stripes a reshape converts together](981-blocks-of-a-reshape.md). A reshaped cluster is within a tenth of a new one in memory and evenness, but its `CLUSTER SLOTS` is longer, and not all stripes can merge. *Open.*
- [1022 A node at a new address counts once](1022-a-node-at-a-new-address-counts-once.md). A node that returned at a new address before its old process was missed counted twice, which moved lanes for nothing.
- [1032 The last fork, and a slow clock](1032-the-last-fork-and-a-slow-clock.md). No default can remove the fork of [931](931-controllers-pool-their-records.md) without taking back promised availability, and a version now always passes the recorded one. *Open.*
- [1071 Maps on a full link](1071-maps-on-a-full-link.md). Long control messages are compressed, and a node that is late with a change is no longer sent ever more copies of it.
- [1077 The control plane at 4,000 nodes](1077-the-control-plane-at-4000-nodes.md). A failover's change is now 2 KB at any size, but one controller could not hear 4,000 nodes, and its plans still grow with the cluster. *Open.*
- [1080 A reshape beside large values](1080-a-reshape-beside-large-values.md). Four faults kept a reshape from ending, or gave a needless `UNCERTAIN`, while large values were being rewritten. *Open.*
- [1081 From ten hosts to 240, on real processes](1081-from-ten-hosts-to-240.md). Ten real nodes grew to 240 and went from 4+2 to 10+2 through six deaths with every answer right, and ended within a tenth of a new cluster in memory and evenness.
- [1083 The lanes of vacant roles lie in runs](1083-vacant-roles-in-runs.md). Servers of four nodes now keep to four ranges a master through growth, drains and replacements, but a cluster that formed with no groups does not. *Open.*
- [1084 Planning only what has changed](1084-planning-only-what-has-changed.md). The controller's longest turn is three to six times shorter from 240 nodes on, but still grows with the cluster. *Open.*
- [1120 A forgotten change is taken from a voter](1120-a-forgotten-change-is-taken-from-a-voter.md). A controller with no quorum stores the change that led to its recorded version, if any voter still has it, which leaves the known issue only to a controller with no such record. *Open.*
- [1190 A wider code filled a cluster in racks and could not be turned back](1190-a-wider-code-filled-a-cluster-in-racks-and-could-not-be-turned-back.md). With few racks, `set code` to a wider code stalled at 60% with the cluster full, and so did the way back.
- [1400 Votes outrank the count of nodes](1400-votes-outrank-the-count-of-nodes.md). A controller that hears most votes replaces silent nodes, however few of the nodes it hears.
- [1401 Unequal hosts limit the whole pod](1401-unequal-hosts-limit-the-whole-pod.md). Every node limits its writes to what its pod's survivors could hold, and whole lanes move out of the way of lost ones.
- [1402 Limits on memory follow the stripes' own codes](1402-limits-follow-the-stripes-codes.md). A request for another code no longer changes what a node lets its lanes take.
- [1411 A small host lowers no limit](1411-a-small-host-lowers-no-limit.md). A few very small hosts do not lower their pod's limit on writes, though such a pod then cannot repair two deaths when it is full.
- [1452 A death beside a stopping node crashed the controller](1452-a-death-beside-a-stopping-node-crashed-the-controller.md). A plan that replaced the heir which it had just chosen made a malformed map, and the controller ended on its own assertion.
- [1453 A host remembers an accepted loss](1453-a-host-remembers-an-accepted-loss.md). The empty nodes that run when a loss is accepted now record that on their hosts, so the lost directories cannot undo the loss when they come back there. *Open.*
- [1454 Protected once the nodes know it](1454-protected-once-the-nodes-know-it.md). `status` calls a rebuild or a drain finished only once most voters have the version that ends it, so m further failures then always leave a quorum.
- [1580 A reshape follows a queue](1580-a-reshape-follows-a-queue.md). The copy of a list or a stream follows its edits, so a long queue in use no longer keeps its slots closed while it is copied.
- [1581 Every setback lengthened a closure](1581-every-setback-lengthened-a-closure.md). Only a batch that stayed closed for too long now gives later batches more time.
- [1600 A failover left its batch open](1600-a-failover-left-its-batch-open.md). In a cluster of several pods, the version that replaces a holder now also cancels that stripe's batch of a reshape, and the simulator compares the contents of every copy.
- [1601 A late newcomer kept no record of a loss](1601-a-late-newcomer-kept-no-record-of-a-loss.md). The map now names the version that gave voters up, and every later newcomer records it on its host's disk.
- [1603 `XDEL` made a stream's copy begin again](1603-xdel-made-a-copy-begin-again.md). A change of a long stream's state is now logged as that alone, so deleting finished jobs no longer keeps slots closed in a reshape.
- [1604 A copy follows a trim](1604-a-copy-follows-a-trim.md). A trim of a large sorted set is sent to a reshape's targets as its two bounds, so a sliding window no longer keeps its slots closed.

## Memory

- [006 A heap that reads backwards](006-a-heap-that-reads-backwards.md). A block has only a trailer, so that compaction can find the topmost. *Replaced in part by [027](027-a-chart-outside-the-lane.md).*
- [007 The index, and finding what has expired](007-index-and-expiry.md). The index splits one bucket at a time, and expired keys are found by sampling.
- [025 The last tenth of memory](025-the-last-tenth-of-memory.md). Trade some speed for memory under rewrites, since memory is the promise.
- [027 A chart of free bytes, outside the lane](027-a-chart-outside-the-lane.md). Keep the map of free bytes outside the lane, where it costs no deltas.
- [037 The program's own pages](037-the-programs-own-pages.md). A linker script keeps cold code out of memory. *Replaced in part by [047](047-the-layout.md).*
- [051 What compression would save](051-what-compression-would-save.md). Compression with dictionaries would save more than any change of code.
- [063 The last hundredths of memory](063-the-last-hundredths-of-memory.md). Fixed costs took a small cluster over 1.7x; a node's logs can share their spare room. *Replaced in part by [109](109-one-ledger.md).*
- [078 A fast codec for records](078-a-fast-codec-for-records.md). The default codec is our own, which packs ids as LZ4 cannot.
- [079 Dictionaries in the lane](079-dictionaries-in-the-lane.md). A dictionary lives in the lane that uses it.
- [081 Compacting once sizes settle](081-compacting-once-sizes-settle.md). Compact further once a lane's sizes have settled.
- [109 One ledger](109-one-ledger.md). Every queue and log gets its limit from one account of the node's memory.
- [110 Writes pay for holes](110-writes-pay-for-holes.md). A write to a lane with too many holes pays for compaction, so that shrinking values cannot outrun it.
- [121 A removal needs no room](121-a-removal-needs-no-room.md). A compressed collection has a bit for each member, so that a full cluster can shrink.
- [249 A full lane stopped expiring](249-a-full-lane-stopped-expiring.md). Maintenance never waits for room.
- [255 A lane's limit follows from its slots](255-a-lanes-limit-follows-its-slots.md). Lanes with two slots refused writes at 5 TB.
- [256 Inventories in hashes](256-inventories-in-hashes.md). Ids and counts took 2.2x, and were counted wrongly.
- [257 Dead data goes in time](257-dead-data-goes-in-time.md). Expiry, compaction and rebuilds now hurry by the bytes that are dead.
- [258 TLS clients within the bound](258-tls-clients-within-the-bound.md). Their unread replies lay outside the ledger.
- [259 Large writes take turns](259-large-writes-take-turns.md). Many owners took their parity nodes beyond the bound.
- [296 What TLS held for peers, outside the ledger](296-what-tls-held-for-peers.md). Only four long writes may be unsent at once.
- [300 The guide's size with parity nodes](300-the-guides-size-with-parity-nodes.md). The narrowest pods hold an eighth less than the formula, not a tenth.
- [335 A sample of the oldest keys](335-a-sample-of-the-oldest-keys.md). A rebuild's expiry is judged by keys from all over the lane.
- [450 Collections that stayed trees](450-collections-that-stayed-trees.md). What has shrunk is packed again, and one field's expiry costs the others nothing.
- [451 Bulky keys](451-bulky-keys.md). A few huge keys that expire or are deleted go in time, also in a rebuild.
- [452 Millions of keys that expire at once](452-millions-of-keys-that-expire-at-once.md). Open: what each costs, and why no schedule makes 20 s hold. *Open.*
- [453 Two sizes that were misjudged](453-two-sizes-that-were-misjudged.md). `estimate` missed the expiries of fields, and a short score counted as 8 B.
- [491 One dead key hurried a rebuild](491-one-dead-key-hurried-a-rebuild.md). Bulky keys count once a hundredth of the lane is due.
- [510 Training took a quarter of the bound](510-training-took-a-quarter-of-the-bound.md). The trainer of dictionaries has fewer buckets.
- [512 Dropped lanes took the parities' share](512-dropped-lanes-took-the-parities-share.md). They count against no limit on growth, but only against the node's memory.
- [590 A lane costs more than its pages](590-a-lane-costs-more-than-its-pages.md). Lanes cost less and are charged to `--memory`. Open: over 700 can take a node past its bound. *Open.*
- [862 A frugal node](862-a-frugal-node.md). A node that would pass 1.7 times its raw data under heavy rewrites, and need not, keeps half the holes and gives its links half the room, at the price of a third of its fastest writes.
- [901 A time for each bucket](901-a-time-for-each-bucket.md). Each one or two buckets of the index have the time of their soonest expiry, so a key that nobody reads is reclaimed within a tick or two, for under a third of a byte a key.
- [952 What a frugal node can spare](952-what-a-frugal-node-can-spare.md). Measured from outside, a small 4+2 cluster stays under 1.70x as its values drift and in an overload, but reaches 1.72x when it is also backed up; nothing that was tried wins back its speed within the promise. *Replaced by [1051](1051-a-small-node-with-a-backup.md) and [1051](1051-a-small-node-with-a-backup.md).*
- [990 Lists and streams in a lane](990-lists-and-streams-in-a-lane.md). A list and a stream's entries are one structure, a counted tree whose leaves have labels and whose elements have no keys.
- [1003 Rows of the bits that differ](1003-rows-of-the-bits-that-differ.md). A leaf of a large set or sorted set stores only the bits in which its entries differ, which brings numbered ids under the promise. *Open.*
- [1051 A small node with a backup](1051-a-small-node-with-a-backup.md). A small 4+2 cluster that is backed up under flat-out writes now peaks at 1.69x, where it took 1.72x; it pays with 30% of those writes.
- [1211 A full queue is drained in smaller batches](1211-a-full-queue-is-drained-in-smaller-batches.md). `XREADGROUP` returns as many entries as its lane has room to make pending. A lane with no room at all still refuses it.
- [1212 A removal keeps a set packed](1212-a-removal-keeps-a-set-packed.md). Removing members never turns a packed collection into trees.
- [1404 Where a small node's memory goes](1404-where-a-small-nodes-memory-goes.md). A small node passes its bound because its program, its heap's waste and its files take about 32 MiB, where the ledger allows them 24. *Replaced by [1412](1412-a-fault-maps-a-whole-folio.md) and [1412](1412-a-fault-maps-a-whole-folio.md).*
- [1405 A reshape passes dictionaries on](1405-a-reshape-passes-dictionaries-on.md). A source lane sends its dictionary ahead of its keys, so that targets compress what they are sent.
- [1412 A fault maps a whole folio](1412-a-fault-maps-a-whole-folio.md). A node divides its program's mapping into pieces of 16 KiB, since Linux mapped up to 2 MiB of unused code at each fault.
- [1415 A pod of many sizes](1415-a-pod-of-many-sizes.md). The room that a pod keeps for the loss of two nodes of one group is reckoned with its mean host and node.
- [1416 Room for whole lanes](1416-room-for-whole-lanes.md). A pod with few lanes for each node keeps one lane's room free on every node.
- [1417 An overdraft for workers](1417-an-overdraft-for-workers.md). `XREADGROUP`, the claims and the commands that set an expiry may pass a node's limits by a 64th, which no other write can take. *Open.*
- [1419 What is left of room and overload](1419-what-is-left-of-room-and-overload.md). A shaped link did not show the overload in which requests wait for tens of seconds, and three kinds of full pod can still lack room for a repair. *Open.*
- [1551 A large value counted twice](1551-a-large-value-counted-twice.md). A value that is being stored counts once among the clients' buffers, so a small node takes the strings that its limits state.
- [1720 Drained nodes counted as room](1720-drained-nodes-counted-as-room.md). A node stops counting towards its pod's limit on writes as soon as it is drained.
- [1722 A small host counts once the data fits](1722-a-small-host-counts-once-the-data-fits.md). The map records the smallest host that each pod's limit allows for, so a pod with small spare hosts repairs two deaths, and yet no join makes it full.
- [1723 A node with few lanes refused large keys](1723-a-node-with-few-lanes-refused-large-keys.md). A node's limits on all its lanes, and on all its parities, now leave room for a large key however few lanes it has.
- [1724 Expiries wait for compaction](1724-expiries-wait-for-compaction.md). An overdrawn lane is compacted at once, and a new expiry waits up to a second for the room that this gives back.
- [1725 Sets of tiny names](1725-sets-of-tiny-names.md). Keeping sets of tiny names as trees brought decimal ids under the promise, but broke transactions and enlarged other sets, and was undone. *Open.*
- [1726 A few large keys in each lane](1726-a-few-large-keys-in-each-lane.md). Hashes of a megabyte keep the promise on memory only with fewer stripes, and no default gives both that and eightfold growth. *Open.*
- [1727 Memory after growth and a reshape](1727-memory-after-growth-and-a-reshape.md). A reshape leaves each node about 3 MiB of heap and code, so a cluster of the assured size takes 1.50x afterwards, and only very small nodes pass 1.7x. *Open.*
- [1730 A pipeline of expiries waited in every lane](1730-a-pipeline-of-expiries-waited-in-every-lane.md). Once an expiry has waited for room in vain, its whole node refuses such expiries at once.
- [1731 A cancelled drain left a small host uncounted](1731-a-cancelled-drain-left-a-small-host-uncounted.md). When a drain is cancelled, its host counts towards the limit again if the data fits at all.
- [1764 A small node cannot restore 16 MiB](1764-a-small-node-cannot-restore-16-mib.md). To keep 0.2.0's word that every node restores 16 MiB would break the bound on memory, so the narrower limit is a known issue.
- [1852 A request with no buffer is refused](1852-a-request-with-no-buffer-is-refused.md). A long request that does not fit among the clients' buffers gets `OOM`, and its connection stays open.
- [1853 A long string needs room beside the old](1853-a-long-string-needs-room-beside-the-old.md). Overwriting a string of over 1 MiB takes room for both strings, and that stays a known issue.
- [1963 A partly drained host stopped being a spare](1963-a-partly-drained-host-stopped-being-a-spare.md). What stays of a drained host now counts towards the limit if the pod is then at most 90% full, and a cancelled drain counts only its own host. *Open.*
- [1964 A sealed layer is charged for its pages](1964-a-sealed-layer-is-charged-for-its-pages.md). A layer that a broken return has left behind now takes only the room that its file has, so a node in a crash loop no longer fills its only spare. *Open.*
- [1966 A smaller replacement made a pod full](1966-a-smaller-replacement-made-a-pod-full.md). A newcomer with less memory than a dead node now replaces only as much as it has, if the data needs the rest.
- [1969 A drained node replaced a dead one](1969-a-drained-node-replaced-a-dead-one.md). A node that joins at a drained address no longer counts as a dead node's replacement, but a smaller server can still lower the limit at once in two ways. *Open.*
- [2020 A payload is sorted in windows](2020-a-payload-is-sorted-in-windows.md). `RESTORE` reads a payload several times if it cannot hold all the members at once, so a small node takes back what it has dumped.
- [2021 A lane holds both strings](2021-a-lane-holds-both-strings.md). Letting a long string's draft pass the limit on one lane ended the refusals of overwrites, but refused other clients' short writes instead, and was undone. *Open.*
- [2024 Nodes of 130 MB at 4+2](2024-nodes-of-130-mb-at-four-plus-two.md). Such nodes pass 1.7x even with no holes, because the promise leaves 19 MiB for a process that takes 19 to 22. *Open.*
- [2025 What is left for a few large keys](2025-what-is-left-for-a-few-large-keys.md). Merging stripes does not bring hashes of a megabyte under 1.7x in a small cluster, and the two cures that would both need a new kind of move. *Open.*
- [2050 A node was filled before it gave its program back](2050-a-node-was-filled-before-it-gave-its-program-back.md). A node now gives back the pages that only its start needed in the turn in which it gets its first map.

## Speed

- [013 The event loop and the doors](013-the-event-loop-and-the-doors.md). Read once for each connection in a turn, and give memory back after a flood. *Replaced in part by [041](041-strangers.md).*
- [022 epoll against io_uring](022-epoll-against-io-uring.md). Stay with epoll: io_uring saved system calls, but no CPU.
- [023 A chain through the parities, and the number of peers](023-a-chain-and-the-number-of-peers.md). Send a delta to each parity, not through a chain; fewer peers are what pays.
- [024 What a write costs](024-what-a-write-costs.md). Batch replies, and let reads look back past unsaved writes. *Replaced in part by [029](029-when-to-send.md).*
- [028 Waiting for memory](028-waiting-for-memory.md). Prefetch in batches, and use huge pages only in large lanes.
- [029 When to send a delta](029-when-to-send.md). A busy node holds its deltas until it is idle.
- [036 Whose pauses they were](036-whose-pauses.md). Pace maintenance by time, and give pages back little by little.
- [050 Where the CPU goes, and what would win it back](050-where-the-cpu-goes.md). A floor for the CPU of a write, and what each prototype gained.
- [062 The budget after the changes](062-the-budget-after-the-changes.md). Why a plain cache's CPU was still far off.
- [091 Profile-guided releases](091-profile-guided-releases.md). Releases are profile-guided, on a training that is not the benchmark.
- [122 Direct reads, and pipelines that stay together](122-direct-reads.md). Plain reads need no transaction; which prototypes were taken, and which were not.
- [123 The last fifth of a SET](123-the-last-fifth-of-a-set.md). No step is left that would pay for its removal. Speed in Kestrel's shape, and the budget of the miss.
- [142 Fewer waits at the owner](142-fewer-waits-at-the-owner.md). Direct reads that hold their reply, spare room that throttles nobody, and a free map with fewer cache misses. How to measure one per cent.
- [143 The owner's budget, and why `up` gains little](143-the-owners-budget.md). The goals for CPU are still missed, and would be even if a write's transaction were free.
- [144 What a write costs beyond its commit](144-a-write-beyond-its-commit.md). The kernel does little more than for a bare server; parity nodes' logs keep their room. The budget of what is left.
- [852 Hashing a line at a time](852-hashing-a-line-at-a-time.md). XXH3 has kernels of our own for long inputs, which copy a page as they hash it, and a delta is hashed once at each holder.
- [853 Huge pages in a state directory](853-huge-pages-in-a-state-directory.md). A thread collapses each full 2 MiB of a lane's file into a huge page, under a lock that the lane takes before it shrinks or ends.
- [854 A short way for deltas](854-a-short-way-for-deltas.md). Deltas and acknowledgements have a fixed layout and a short way through the node, and parities add a small delta from the bytes that they received; logs stay with their lanes.
- [855 Pages that a lane keeps](855-pages-that-a-lane-keeps.md). A busy lane keeps verified copies of its first page and its directory for one tick, and only reads from them.
- [857 The write path, step by step](857-the-write-path-step-by-step.md). Each step of the stripe's side of a write was timed alone and left out; together they gain 1.2 on the mix over the same build without them, and a `SET` is still far from its budget. *Open.*
- [861 Prefetching for the requests ahead](861-prefetching-for-the-requests-ahead.md). Prefetching whole pages for the next dozen keys gains a tenth on one processor and nothing on another, and rolling and foreseeing a write's hole add nothing that could be measured. *Replaced by [951](951-the-owners-path-step-by-step.md) and [951](951-the-owners-path-step-by-step.md).*
- [863 One member of a packed collection](863-one-member-of-a-packed-collection.md). A change to one member replaces a few bytes of its collection, and decodes no other member but to find a place.
- [872 What a connection keeps](872-what-a-connection-keeps.md). Between requests a client has no buffer, and its TLS 1.3 session is only its keys.
- [873 I/O threads](873-io-threads.md). A saturated node lends single reads and writes to other threads, and keeps the poller and every decision itself.
- [874 Polling instead of sleeping](874-polling.md). `--busy-poll` takes a read from 90 µs to 34 and a write from 278 to 94, and is off because it burns a core.
- [894 The rate of a live import](894-the-rate-of-a-live-import.md). An import copies at 0.46 of the rate of a Valkey replica's full sync, or 0.27 for small values, where our goal was 0.5.
- [940 A write beside the model](940-a-write-beside-the-model.md). Run side by side, the product and the model differ by 0.5 µs of kernel time for a `SET` and by 7.2 of user time; the stripe's side has won back 1.4 µs, and the goal is still missed. *Open.*
- [941 Prefetching a batch of deltas](941-prefetching-a-batch-of-deltas.md). A node lists one line of every place that 16 deltas or acknowledgements will touch, prefetches the list in one go, and fetches long runs only two messages ahead.
- [942 Records that follow each other](942-records-that-follow-each-other.md). A lane's log places each record by next fit, and goes back to its start once a sixteenth of it has been freed.
- [943 Frames that are written once](943-frames-that-are-written-once.md). A frame's checksum is made as its deltas are written, no delta is hashed twice, and a busy link keeps its buffer.
- [944 Logs stay with their lanes](944-logs-stay-with-their-lanes.md). Logs, stable marks and acknowledgements by link were bounded again and not built: once a lane's record is prefetched, a link's log saves about 10 ns of waiting for a delta.
- [950 A read with no transaction](950-a-read-with-no-transaction.md). `GET`, `HGET`, `HEXISTS`, `SISMEMBER` and `ZSCORE` take a short way that verifies the same pages, and that does nothing at all if anything is unusual.
- [951 The owner's path, step by step](951-the-owners-path-step-by-step.md). The product takes three times the model's user time because it runs three to four times its instructions; a dozen steps took the pipelined mix from 0.47 of Valkey to 0.56, where 0.8 was wanted. *Open.*
- [992 Queues beside Valkey](992-queues-beside-valkey.md). Writes to lists and streams take two to four times unreplicated Valkey's CPU at their owner, where `SET` takes two, and reads take less than Valkey's.
- [1052 Why the suite is slower](1052-why-the-suite-is-slower.md). The suite's nodes have five times the lanes and twice the peers of the other measurements, and no memory to spare, so their logs shrank and grew all the time. Lending them an idle backup's share helped a little, and was removed.
- [1053 Prefetches that are dropped](1053-prefetches-that-are-dropped.md). A core drops the prefetches that it has no room for, so pages are now fetched one at a time; a pipelined `GET` takes a tenth less CPU, a `SET` the same, and the goal is still far. *Open.*
- [1070 What a quiet node costs](1070-what-a-quiet-node-costs.md). An idle host now sends 0.8 Mbit/s where it sent 4, and a request after an idle spell involves two peers where it involved seven.
- [1094 The speed of imports and gateways](1094-the-speed-of-imports-and-gateways.md). An index of a transaction's copies makes an import of small values 11 to 16% faster, which still leaves it at 0.17 to 0.45 of a Valkey replica's rate, and a gateway's time is mostly the kernel's. *Open.*
- [1177 What the fixes since 0.2.0 cost a request](1177-what-the-fixes-since-0-2-0-cost-a-request.md). The fixes add 3% to 5% to a read's instructions, and about 2% to a pipelined write's.
- [1688 What the fixes since 0.2.0 cost a gateway](1688-what-the-fixes-since-0-2-0-cost-a-gateway.md). A pipelined script takes 29% more of a gateway's CPU time, and the cost to plain requests is within the noise.

## Overload

- [030 Overload without a cascade](030-overload-without-a-cascade.md). Silence all over a pod is congestion, and is waited out. *Replaced in part by [101](101-one-estimate-of-trouble.md).*
- [266 An overdue crowd passed the fair queue](266-an-overdue-crowd-passed-the-fair-queue.md). Costly requests are deferred however long they have waited.
- [295 Writes that queued for a minute on an overloaded network](295-writes-that-queued-for-a-minute.md). A slow lane keeps in flight only what it can save in time.
- [336 A large write that ran in every turn](336-a-large-write-that-ran-in-every-turn.md). A stalled lane's write asks for permits once a tick.
- [441 A large write that was never answered](441-a-large-write-that-was-never-answered.md). A write that waits for room no longer goes back to the fair queue.
- [790 Short retransmission timeouts between peers](790-short-timeouts-between-peers.md). Peers' sockets resend a lost packet after 8 ms and not 200 ms, always, and there is no UDP transport.
- [791 One rule of admission, for full links and for a short CPU](791-one-rule-of-admission.md). An overloaded node refuses the requests that have queued for 250 ms, and a node with full links paces its requests, so that they queue where that rule can see them.
- [856 The window of a link](856-the-window-of-a-link.md). Each follower grants its peer a window of deltas in every frame, which replaces two of the nine controls that could hold a write.
- [870 Reconnect storms](870-reconnect-storms.md). A client's TLS handshake runs on other threads, late connections share one turn, and none is begun for a client that has hung up.
- [910 How long a request may queue](910-how-long-a-request-may-queue.md). An overloaded node lets a connection keep one batch for 500 ms and anything more for 100 ms, and takes a full socket for a queue that it cannot see.
- [911 Finding a hot key](911-finding-a-hot-key.md). Nodes count each slot's bytes exactly and sample their keys, and loaders can share one Zipf law without giving up any check.
- [945 The controls that stay](945-the-controls-that-stay.md). A second look found no more of the nine flow controls that a follower's window could replace without giving up a bound.
- [1020 A quota for each visit](1020-a-quota-for-each-visit.md). An overloaded node runs only a quota of each connection's input and refuses the rest, because a limit on a request's age does not bound how long its refusal takes. *Open.*
- [1021 RSA signatures](1021-rsa-signatures.md). AWS-LC makes the RSA signature of a handshake, and ring does everything else.
- [1111 Goodput at fixed loads](1111-goodput-at-fixed-loads.md). `measure overload` now offers fixed loads on connections that began in calm, because its first form measured neither twice capacity nor a surge.
- [1330 A queue of events closed every client](1330-a-queue-of-events-closed-every-client.md). A client is closed only for bytes that its close would free.
- [1347 A crowd queued on a gateway's shared links](1347-a-crowd-queued-on-a-gateways-shared-links.md). Costly requests get a tenth of a shared link's time, and the rest take links of their own. *Replaced in part by [1508](1508-each-shared-link-had-credit-for-one-more-script.md).*
- [1406 A starved crowd is an overload](1406-a-starved-crowd-is-an-overload.md). A node is also overloaded once sixteen connections have had no request run for 1.5 s.
- [1501 A waiting worker was refused in an overload](1501-a-waiting-worker-was-refused-in-an-overload.md). After its first round, a gateway takes `OVERLOADED` for an empty poll.
- [1508 Each shared link had credit for one more script](1508-each-shared-link-had-credit-for-one-more-script.md). The share of time for costly requests is now kept for each command of a node, and not for each link.
- [1680 Two flaky tests of the fair queue](1680-two-flaky-tests-of-the-fair-queue.md). Costs are now predicted from CPU time, and one failed trial sends the rest of its crowd to the queue.
- [1686 A cheap script was taken for one of a crowd](1686-a-cheap-script-was-taken-for-one-of-a-crowd.md). A link for each client let a node tell a gateway's cheap scripts from a crowd's, but filled the node's connections, and was undone. *Open.*
- [1728 A writer in batches is a bulk load](1728-a-writer-in-batches-is-a-bulk-load.md). Connections that only write, in batches, show on one machine the requests that queue in an overload, and no rule can refuse them without refusing loaders. *Open.*
- [1813 A crowd at a lock was taken for an overload](1813-a-crowd-at-a-lock-was-taken-for-an-overload.md). Sixteen or more writes that waited for a long command got `OVERLOADED` after 1.5 s, with no fault.
- [1934 A starved node ran each costly script four times](1934-a-starved-node-ran-each-costly-script-four-times.md). A request that runs out of time is tried again only if a stall has been counted as its CPU time.
- [1943 A client's last link did not spare it the crowd](1943-a-clients-last-link-did-not-spare-it-the-crowd.md). To give a client the spare link that it had used last did not get its cheap scripts past a costly crowd, and was left out. *Open.*

## Commands and clients

- [005 Speak Redis Cluster](005-stock-clients.md). Speak Redis Cluster, and set clients' timeouts rather than write clients.
- [008 Commands as transactions that may run twice](008-commands-as-transactions.md). Every command is a transaction that may be rolled back and run again.
- [071 One tree for three types](071-one-tree-for-three-types.md). One tree stores large hashes, sets and sorted sets.
- [072 The price of a large collection](072-the-price-of-a-large-collection.md). Small leaves keep a change's delta small.
- [073 Fields that expire](073-fields-that-expire.md). One small write saves the expiry of any number of fields.
- [074 Sorted sets under the promise of memory](074-sorted-sets-under-the-promise.md). Shorter entries and larger leaves bring sorted sets under 1.7x, for more CPU.
- [075 Invalidations without a table that moves](075-invalidations-without-a-moving-table.md). The table of tracked keys never moves: a change of owner invalidates everything.
- [077 Counting for dashboards, without a clock](077-counting-without-a-clock.md). Sample commands' times, rather than read the clock for each.
- [105 Expiry that keeps pace](105-expiry-that-keeps-pace.md). Inserts reclaim expired keys, and expired fields go a leaf at a time.
- [202 A late write undid later ones](202-a-late-write-undid-later-ones.md). A connection writes to no lane that has come back since it was made. *Replaced by [730](730-a-refusal-closes-no-connection.md).*
- [215 A flush or a scan missed a lane that moved](215-a-flush-or-a-scan-missed-a-lane-that-moved.md). After any move, each connection's next sweep fails.
- [216 Scans and counts in a halt passed over the missing keys](216-scans-in-a-halt-passed-over-missing-keys.md). The node that shows lost slots says `CLUSTERDOWN`.
- [217 A limit on size left a script or a transaction half applied](217-a-limit-on-size-tore-a-script.md). Every limit rolls the request back.
- [221 After a fast clock, expired keys came back and a new field was dropped](221-two-holes-in-expiry-after-a-fast-clock.md). A scan deletes what it hides.
- [223 `RANDOMKEY` found no key where there was one](223-randomkey-found-no-key.md). It goes on as a scan.
- [244 The clients of a node that was cut off never found its heirs](244-clients-of-a-cut-off-node-never-found-the-heir.md). It says `CLUSTERDOWN`, and hides its map.
- [262 `RESTORE` could not take a large `DUMP`](262-restore-could-not-take-a-large-dump.md). It builds the collection outside the lane, in steps.
- [309 A floor that stayed in the future](309-a-floor-that-stays-in-the-future.md). After several clocks were fast in a stall, new keys expired early. The floor is now released.
- [320 A node that was restarted empty answered for its address](320-a-node-restarted-empty-answered-for-its-address.md). It flushes and counts nothing while its predecessor still has lanes.
- [475 redis-py hid the warning of a move](475-redis-py-hid-the-warning-of-a-move.md). It is shown an error first, and how many tries each client needs.
- [490 Many names in a packed set](490-many-names-in-a-packed-set.md). They are searched for in sorted order, so `SINTER` has time again.
- [730 A refusal closes no connection](730-a-refusal-closes-no-connection.md). A write that may be older than its lane's return gets `ASK`, and the same request after `ASKING` proves its connection recent.
- [731 A planned stop answers all that it has run](731-a-planned-stop.md). On SIGTERM a node finishes its writes, sends the rest of each pipeline to another node, and closes each connection in good order.
- [732 The write of a client that has hung up](732-the-write-of-a-client-that-has-hung-up.md). A write that follows a silence first probes its connection, and is dropped with that connection if the client has closed it.
- [733 Watches end before a lane leaves](733-watches-end-before-a-lane-leaves.md). Before a planned change of owner, the controller gives the owner notice, and the owner holds new watches until the open ones have ended.
- [734 go-redis resends a whole pipeline](734-go-redis-resends-a-whole-pipeline.md). The first reply of a go-redis pipeline has a colon after `TRYAGAIN`, `CLUSTERDOWN`, `NOREPLICAS` or `LOADING`, so that go-redis does not send the applied writes again.
- [760 A scan of the whole cluster](760-a-scan-of-the-whole-cluster.md). `CLUSTERSCAN` has a cursor that names lanes and hashes and never a node, while `KEYS`, `SCAN` and `FLUSHALL` stay per node, with their guards.
- [810 A separate check of planned operations through stock clients](810-a-separate-check-of-connections.md). A server's nodes now stop together, every user may send `ASKING`, a stand-in refuses `WATCH`, and a watch that was left behind gives no error.
- [840 A planned stop hands its lanes over](840-a-planned-stop-hands-its-lanes-over.md). A node that is told to stop has its places given to heirs, redirects its clients for 1.2 s, and only then ends.
- [841 What stock libraries do when lanes move](841-what-libraries-do-when-lanes-move.md). A node guards go-redis's `Watch`, node-redis's connections and ioredis's watches against planned changes, and the reordering of writes in a move was traced to the clients. *Open.*
- [842 A harmless write needs no probe](842-a-harmless-write-needs-no-probe.md). A write that follows a silence runs at once if it can be repeated and nobody has written its keys meanwhile, and any other waits for its probe before it runs. *Replaced by [930](930-every-write-after-a-silence-is-probed.md) and [930](930-every-write-after-a-silence-is-probed.md).*
- [843 Clients and a silent host](843-clients-and-a-silent-host.md). The guide's settings give a silent host one second, and the living nodes prompt go-redis and Lettuce to refresh their maps with one `ASK`.
- [900 Homes keep lists, and carry no messages](900-homes-keep-lists-and-carry-no-messages.md). A channel's home only says which nodes have subscribers, and the publisher's node sends to them itself, so order holds across channels and a failover loses nothing.
- [902 What libraries made of subscriptions](902-what-libraries-made-of-subscriptions.md). Redisson, Spring's indexed sessions, socket.io and Colyseus work through two kills, and Redisson 3 is steered away from shard channels because it loses them when a slot moves.
- [903 Publishing beside Valkey, and a message lost in two kills](903-publishing-beside-valkey.md). Small messages cost as much as in Valkey or half, and 1 MiB messages go at a third of its rate; a run under faults found one lost message, whose cause is fixed.
- [923 A write behind a lost reply](923-a-write-behind-a-lost-reply.md). No write that follows a silence runs while TCP is sending an earlier reply of its connection again, which closes the gap of 842 and an older one in the probe itself.
- [930 Every write after a silence is probed](930-every-write-after-a-silence-is-probed.md). A write whose client has timed out and closed is dropped whatever its command, so the table that spared plain overwrites is gone.
- [932 Planned stops with no spare host](932-planned-stops-with-no-spare-host.md). When hosts stop one at a time, commands fail only in a cluster with no spare host; making their writes wait was built and withdrawn, and a run with overlapping stops doubled an increment. *Open.*
- [963 A client that follows no ASK](963-a-client-that-follows-no-ask.md). Closing a nameless client as soon as it repeats a refused `SET` shortened its waits, and was withdrawn because it rests on a guess.
- [991 A blocked request is run again](991-a-blocked-request-is-run-again.md). A blocking command that finds nothing stays unanswered at the front of its connection, and is run afresh when its turn comes.
- [1002 Large values in slices](1002-large-values-in-slices.md). A command on millions of members locks its keys against writes, runs in slices of 2 ms, and builds its result in a hidden key that one last transaction links.
- [1004 HyperLogLogs](1004-hyperloglogs.md). A HyperLogLog is a string with Redis's very bytes, and `PFCOUNT` is only a read.
- [1005 A gateway](1005-a-gateway.md). Clients with no cluster mode go through a separate process that is itself a client of the cluster.
- [1030 A lost watch leaves a mark](1030-a-lost-watch-leaves-a-mark.md). A `WATCH` of ioredis saves one bit in its lane, so that whoever owns the lane next refuses the transaction that has lost that watch.
- [1031 A write that comes again after a timeout](1031-a-write-that-comes-again-after-a-timeout.md). A node remembers the writes that it has applied for a client which then hung up, and answers their repeats with `UNCERTAIN`, because no deadline holds on a node that is short of CPU. *Open.*
- [1072 Opening the mesh slowly](1072-opening-the-mesh-slowly.md). A census still links a home to every member, but those links open eight at a time, and cost less while idle. *Open.*
- [1091 `XREAD $` after a move, and drafts in `DBSIZE`](1091-a-dollar-after-a-move.md). A gateway turns `$` into an id before it waits, a node goes on answering `MOVED` as Redis does, and a lane's header counts its drafts.
- [1092 A gateway divides only what caches send](1092-a-gateway-divides-only-what-caches-send.md). A transaction on several slots is refused unless it only reads, or only sets, expires and deletes keys. *Replaced by [1307](1307-a-gateway-divides-no-transaction-by-default.md).*
- [1093 Two million members](1093-two-million-members.md). Searches of lists, reads of streams and payloads of up to 200 MiB now run in slices, while `SORT`, and pops or samples of very many members at once, are still refused. *Open.*
- [1151 A refused EXEC stayed open](1151-a-refused-exec-stayed-open.md). Each path of a request cleaned up for itself and some forgot to, so every answered request now leaves through one exit that drops all that it holds.
- [1152 An EXEC that waited for a lock stayed open at a stopping node](1152-an-exec-that-waited-for-a-lock-stayed-open-at-a-stopping-node.md). A stopping node refused a waiting `EXEC` and kept its queue, and a gateway then queued other clients' writes behind it and lost them.
- [1200 A cursor that survives packing](1200-a-cursor-that-survives-packing.md). A cursor means "the members whose names hash to at least this" in both forms of a collection, and a draft refuses members that come out of order.
- [1204 A request that has begun is resumed](1204-a-request-that-has-begun-is-resumed.md). A sliced request goes on from its saved place whatever its command's flags.
- [1205 Waiters claim their keys](1205-waiters-claim-their-keys.md). A request that has waited for a locked key keeps later sliced commands off that key until it is answered.
- [1206 Drafts live as long as their request](1206-drafts-live-as-long-as-their-request.md). A sliced request renews its drafts every second, and starts again at most eight times.
- [1207 Large removals try in place first](1207-large-removals-try-in-place-first.md). `LREM` and the trims of sorted sets remove in place if one turn allows, and otherwise copy what is left in slices.
- [1208 Locals are read when Redis reads them](1208-locals-are-read-when-redis-reads-them.md). A script gets Redis's result where a call changes a local in the same expression, and for `bit` on numbers over 2^51.
- [1209 A reader's place must be saved](1209-a-readers-place-must-be-saved.md). A blocked `XREAD` gives up a place that it took from writes which were then rolled back.
- [1213 A sample among expired fields](1213-a-sample-among-expired-fields.md). `HRANDFIELD` draws its fields in slices if one turn cannot find them.
- [1214 The last batch of a trim may be short](1214-the-last-batch-of-a-trim-may-be-short.md). An approximate trim that covers a whole stream empties it.
- [1216 A staged script keeps its time](1216-a-staged-script-keeps-its-time.md). `TIME` gives the same answer in every attempt of a request whose long strings are being staged.
- [1217 A node returns the strings that it takes](1217-a-node-returns-the-strings-that-it-takes.md). The limit on the reply to `GET` is never below the longest string that the node can be sent.
- [1300 A node tells a gateway what has run](1300-a-node-tells-a-gateway-what-has-run.md). A gateway declares its links, and a node then says what has run in words that no script can forge.
- [1301 A refused MULTI let its commands run](1301-a-refused-multi-let-its-commands-run.md). On a gateway's link a refused `MULTI` still queues, and a polled pop needs no `MULTI`.
- [1302 A write that timed out at a gateway undid a later one](1302-a-write-that-timed-out-at-a-gateway-undid-a-later-one.md). A gateway resets the link of a write whose client has waited and closed.
- [1303 A gateway dropped a half-closed client's last writes](1303-a-gateway-dropped-a-half-closed-clients-last-writes.md). A session looks for a hangup only when its input holds no request.
- [1304 Libraries applied pipelines again through a gateway](1304-libraries-applied-pipelines-again-through-a-gateway.md). A gateway words its refusals as a node does, and refuses the repeats of abandoned writes.
- [1305 EVALSHA in a pipeline never ran](1305-evalsha-in-a-pipeline-never-ran.md). A node skips what follows a missing script in its slot, and all of it is sent again with the body.
- [1306 A script's own error was taken for a refusal](1306-a-scripts-own-error-was-taken-for-a-refusal.md). A node marks the errors of scripts for a gateway.
- [1307 A gateway divides no transaction by default](1307-a-gateway-divides-no-transaction-by-default.md). A transaction on several slots gets `CROSSSLOT` unless `--divide` says otherwise.
- [1308 One connection's messages overtook each other](1308-one-connections-messages-overtook-each-other.md). A client's messages keep to one node until that node has stopped.
- [1309 A gateway popped a job for a half-closed client and threw it away](1309-a-gateway-popped-a-job-for-a-half-closed-client-and-threw-it-away.md). A hangup is passed on to the node, which alone knows whether it has popped.
- [1310 A gateway answered QUEUED outside a transaction](1310-a-gateway-answered-queued-outside-a-transaction.md). A link that may be inside a transaction is given up, and its writes are uncertain.
- [1312 UNCERTAIN made an idle worker exit](1312-uncertain-made-an-idle-worker-exit.md). A lone blocking command whose fate is unknown closes its connection.
- [1313 Users needed rights to the gateway's own commands](1313-users-needed-rights-to-the-gateways-own-commands.md). On a gateway's link, every user may read the map and send the gateway's pings.
- [1314 A forbidden WATCH was answered with OK](1314-a-forbidden-watch-was-answered-with-ok.md). Only a refusal of the slot breaks a watch in silence.
- [1315 A flush was not repeated after a move](1315-a-flush-was-not-repeated-after-a-move.md). A flush is repeated unless some node has yet to answer.
- [1316 A stopping gateway left writes unanswered](1316-a-stopping-gateway-left-writes-unanswered.md). A session looks at the stop before each wave, and closes without a reset.
- [1317 A blocked command was retried only at its first failover](1317-a-blocked-command-was-retried-only-at-its-first-failover.md). A try that has waited renews the time for retries.
- [1318 Slow subscribers took a gateway to nine times its buffers](1318-slow-subscribers-took-a-gateway-to-nine-times-its-buffers.md). A subscriber's queue is charged to its account, and holds one long message.
- [1319 A short pipeline took a gateway to 1.3 GiB](1319-a-short-pipeline-took-a-gateway-to-1-3-gib.md). A gateway keeps only scripts that a node has accepted, and sends a body once.
- [1320 Requests waited behind another client's long command](1320-requests-waited-behind-another-clients-long-command.md). A node sends a long request off a shared link.
- [1321 A gateway's subscriber stayed with a frozen node](1321-a-gateways-subscriber-stayed-with-a-frozen-node.md). A subscriber's link is pinged every second.
- [1326 A gateway's cursor did not fit in a double](1326-a-gateways-cursor-did-not-fit-in-a-double.md). The cursor of a reshaped cluster takes 53 bits.
- [1327 A former owner's events came behind later ones](1327-a-former-owners-events-came-behind-later-ones.md). Each event carries the version of its writer's map, and a subscriber that would get one out of order is closed.
- [1328 A subscription that a home had not heard of](1328-a-subscription-that-a-home-had-not-heard-of.md). A subscription is refused at a node that takes no messages, and closed later if a living home could not be told of it.
- [1329 An answered message ended with its node](1329-an-answered-message-ended-with-its-node.md). A node that owes another node messages says so to three witnesses, which tell of the gap if it ends.
- [1331 A transaction ran without its watch after a gateway restarted](1331-a-transaction-ran-without-its-watch-after-a-gateway-restarted.md). A gateway has the nodes keep the same marks for ioredis's watches as they do for their own clients.
- [1332 A waiter's hangup hid behind its pipeline at a gateway](1332-a-waiters-hangup-hid-behind-its-pipeline-at-a-gateway.md). A gateway reads a blocked client's input to its end.
- [1333 A pipeline's reads ran out of order](1333-a-pipelines-reads-ran-out-of-order.md). When a gateway sends a read again, it sends the later reads of that slot again too.
- [1334 A repeat ran after a pause of the gateway](1334-a-repeat-ran-after-a-pause-of-the-gateway.md). After a pause, a gateway looks for hangups before it takes new writes.
- [1335 A long pipeline got round a gateway's guards](1335-a-long-pipeline-got-round-a-gateways-guards.md). Once requests have waited for 50 ms, a gateway reads up to 64 MiB ahead.
- [1336 A gateway's probe did not pass a load balancer](1336-a-gateways-probe-did-not-pass-a-load-balancer.md). A gateway no longer probes: it stops the held writes of any client that hangs up late, and answers them with errors.
- [1337 An idle worker's exit destroyed other workers' jobs](1337-an-idle-workers-exit-destroyed-other-workers-jobs.md). A gateway's polls take links of their own, and a link is reset only for a write that has itself been held up.
- [1338 A message overtook one whose link had broken](1338-a-message-overtook-one-whose-link-had-broken.md). After a `PUBLISH` has got `UNCERTAIN`, a gateway holds that client's next message for 1.5 s. *Replaced by [1342](1342-a-link-follows-the-link-that-it-replaces.md).*
- [1339 A gateway's link outlasted its client's watch](1339-a-gateways-link-outlasted-its-clients-watch.md). A broken watch on a gateway's link stops the first transaction of any newer connection, until the gateway shows that its own client is still there.
- [1340 Events ended with their node](1340-events-ended-with-their-node.md). The subscribers to events are closed when an owner fails, unless it had said that it had sent all its events.
- [1341 A sender ended with all its witnesses](1341-a-sender-ended-with-all-its-witnesses.md). A node assumes a gap if members on three hosts end before all others have answered it.
- [1342 A link follows the link that it replaces](1342-a-link-follows-the-link-that-it-replaces.md). A gateway names the link of an uncertain message, and the node puts the client's next message behind that link's.
- [1343 A repeat came before the news of its timeout](1343-a-repeat-came-before-the-news-of-its-timeout.md). Before a gateway forwards a write, it asks the kernel about the client's other connections that have the same write.
- [1344 A client's messages came from several nodes](1344-a-clients-messages-came-from-several-nodes.md). A gateway numbers each client's messages, and a subscriber that would get one out of order is closed.
- [1348 A move restarted a blocked command's timeout](1348-a-move-restarted-a-blocked-commands-timeout.md). A gateway sends a blocking command again with the time that is left.
- [1349 A node that was called dead went on publishing](1349-a-node-that-was-called-dead-went-on-publishing.md). A node that hears no controller and misses most of its peers takes no messages, and "dead" is no longer taken for final.
- [1350 A late write needs evidence](1350-a-late-write-needs-evidence.md). A node drops the write of a client that has closed only if it has seen that write held up, since a silence alone proves nothing.
- [1351 A lost mark is uncertain](1351-a-lost-mark-is-uncertain.md). A transaction that may have lost its watch gets `UNCERTAIN`, since it may repeat one that was saved.
- [1352 A mark lasts until its reply arrives](1352-a-mark-lasts-until-its-reply-arrives.md). A watch's mark is cleared only once the client's kernel has acknowledged the reply to `EXEC`.
- [1353 Watches of clients with no name](1353-watches-of-clients-with-no-name.md). A client that names no library has its watches marked if it spells its commands in lower case, as the whole family of ioredis does.
- [1354 `LOADING` speaks for a whole node](1354-loading-speaks-for-a-whole-node.md). A slot that is being restored or flushed answers `TRYAGAIN`, since libraries take `LOADING` to mean that the node has run nothing.
- [1355 A refusal that nobody hears closes its connection](1355-a-refusal-that-nobody-hears-closes-its-connection.md). A connection whose replies are off is closed at the first write that is redirected, refused or uncertain.
- [1356 Which writes of a repeat are refused](1356-which-writes-of-a-repeat-are-refused.md). In each slot, a node refuses every write of a repeated pipeline up to the last that would change its keys or its reply.
- [1357 valkey-go follows no redirection of `EXEC`](1357-valkey-go-follows-no-redirection-of-exec.md). For valkey-go and rueidis, a transaction is judged at its first queued command with keys, so that the queued commands get its redirection.
- [1358 The first reply of a pipeline of go-redis](1358-the-first-reply-of-a-go-redis-pipeline.md). A refusal gets its colon until some request of the pipeline has been served, since go-redis may put requests of its own first.
- [1359 A stop waits for its clients](1359-a-stop-waits-for-its-clients.md). A node that has handed its lanes over stays until its clients have stopped coming, and for the whole limit of 6 s if go-redis is connected.
- [1361 No node can tell a repeat from a new write](1361-no-node-can-tell-a-repeat-from-a-new-write.md). No rule in the nodes can be exact about a write that a library sends again, so the guide gives each library settings with which it never does. *Open.*
- [1362 A waiter is read to its close](1362-a-waiter-is-read-to-its-close.md). A blocked connection is read for as long as there is room, and its wait ends with an error when there is none.
- [1363 A message counts as a write](1363-a-message-counts-as-a-write.md). A request that has published gets `UNCERTAIN` if what it read is not confirmed in time, since its message may still be sent.
- [1364 Keepalives stay a second apart](1364-keepalives-stay-a-second-apart.md). Every client is tested once a second, however many there are, since a longer period hides outages that outlast the guide's timeout.
- [1365 A client times out on its oldest request](1365-a-client-times-out-on-its-oldest-request.md). A hangup is judged by the oldest unanswered request, and a broken connection's requests run for 1.5 s at most.
- [1366 A cancelled pipeline is no timeout](1366-a-cancelled-pipeline-is-no-timeout.md). The writes of a client that hangs up at once are remembered for 2 s at most, and a refused repeat stops the writes that build on it.
- [1367 Keepalives outlast an outage](1367-keepalives-outlast-an-outage.md). A client is dropped only after an hour out of reach, since one that only listens would never notice.
- [1368 A last receipt at a reset](1368-a-last-receipt-at-a-reset.md). When a connection is reset, the node asks the kernel once more whether the reply to its last `EXEC` had arrived.
- [1369 A refusal holds for the later pieces](1369-a-refusal-holds-for-the-later-pieces.md). Once a request of redis-py has got `TRYAGAIN`, the rest of its pipeline gets the same for that slot, so that the library's repeats keep their order. *Replaced by [1374](1374-redis-py-repeats-no-part-of-a-pipeline.md) and [1374](1374-redis-py-repeats-no-part-of-a-pipeline.md).*
- [1372 A library that reads every reply is probed](1372-a-library-that-reads-every-reply-is-probed.md). After any silence, nodes and gateways drop the write of redis-py, go-redis or Jedis if its connection has been closed, since those close only to give up. *Replaced by [1640](1640-a-late-close-waits-for-its-acknowledgement.md) and [1640](1640-a-late-close-waits-for-its-acknowledgement.md).*
- [1373 A blocked reader stays at its node](1373-a-blocked-reader-stays-at-its-node.md). A client that waits in `XREAD $` is not redirected when its lane leaves: its node relays the read to the owner.
- [1374 redis-py repeats no part of a pipeline](1374-redis-py-repeats-no-part-of-a-pipeline.md). A `TRYAGAIN` gets a colon if more of its pipeline may follow, so that redis-py hands it to the application and reorders nothing.
- [1375 Lettuce loses watches too](1375-lettuce-loses-watches-too.md). Lettuce's watches get marks, and the guide's settings keep a connection closed that breaks inside a transaction.
- [1376 A hidden error hid a lost watch](1376-a-hidden-error-hid-a-lost-watch.md). The guide's class for redis-py refuses a transaction whose connection has broken since its `WATCH`.
- [1377 A hidden timeout dropped a subscriber](1377-a-hidden-timeout-dropped-a-subscriber.md). The guide's dialer for go-redis leaves the errors of a subscriber's connection as they are.
- [1378 A rule with no names was built, and lost](1378-a-rule-with-no-names-was-built-and-lost.md). A receipt in the lane stops a library's repeats, but refuses many more new writes than that, so it was not kept. *Open.*
- [1380 A move ended as a parity left](1380-a-move-ended-as-a-parity-left.md). A write can get `UNCERTAIN` in a planned restart, if one version of the map both ends its lane's move and replaces a stopping parity. *Replaced by [1643](1643-a-parity-and-an-owner-change-apart.md) and [1643](1643-a-parity-and-an-owner-change-apart.md).*
- [1457 A reply waited for TCP after an outage](1457-a-reply-waited-for-tcp-after-an-outage.md). The blocked clients that heard nothing after a cut were waiting for TCP's next resend, and a bound on that wait had to be undone, since it lost replies. *Open.*
- [1500 Logins took turns at a busy gateway](1500-logins-took-turns-at-a-busy-gateway.md). All clients that wait for a login or for the map are now woken together, and share the outcome.
- [1502 A message to all members left a newcomer out](1502-a-message-to-all-members-left-a-newcomer-out.md). A node that has lately sent a message to every member tells each new member of a gap.
- [1503 A dead client's watch refused transactions for an hour](1503-a-dead-clients-watch-refused-transactions-for-an-hour.md). A watch whose client is not heard of counts for two minutes, or for 10 s against a transaction with its own watch. *Replaced by [1681](1681-what-clears-a-transaction-of-a-left-watch.md).*
- [1504 A flush did not break a watch that was left behind](1504-a-flush-did-not-break-a-watch-that-was-left-behind.md). A transaction now compares the keys of the watches that it may have left, just as it does its own.
- [1505 Clients that waited for the cluster were displaced](1505-clients-that-waited-for-the-cluster-were-displaced.md). A gateway displaces no client while it is finding out whether that needs a password.
- [1506 A divided transaction sorted its messages by slot](1506-a-divided-transaction-sorted-its-messages-by-slot.md). If dividing a transaction would reorder its messages, they follow all its writes.
- [1507 Stopping drained hosts closed every subscriber](1507-stopping-drained-hosts-closed-every-subscriber.md). Drained nodes are no witnesses, and so count as one host between them.
- [1550 A long write of a half-closed client](1550-a-long-write-of-a-half-closed-client.md). A long write now runs to its end whatever its client's connection looks like, and a long read ends with an error in place of a close.
- [1640 A late close waits for its acknowledgement](1640-a-late-close-waits-for-its-acknowledgement.md). A write that could undo another is left unacknowledged for a moment, since only a kernel that has lost packets keeps its close back until then.
- [1641 The start of a late pipeline ran](1641-the-start-of-a-late-pipeline-ran.md). A node reads on while a write waits for its probe, since the close is behind all of the pipeline.
- [1642 A stopping node passes its readers on](1642-a-stopping-node-passes-its-readers-on.md). Before a node redirects a blocked `XREAD $` in a planned stop, it sends the next node the ids that `$` stood for.
- [1643 A parity and an owner change apart](1643-a-parity-and-an-owner-change-apart.md). A planned change of a lane's owner and the handover of a parity of its stripe no longer come close together, in either order.
- [1644 A mark lasts from its loss](1644-a-mark-lasts-from-its-loss.md). The mark of an open watch is renewed every second, so that a watch which has long been open is not lost in silence.
- [1645 Lettuce sent the rest of a `MULTI`](1645-lettuce-sent-the-rest-of-a-multi.md). The guide's `SendOnce` fails a command that Lettuce takes for queued, if its socket has carried no `MULTI`.
- [1646 Two needless errors of redis-py](1646-two-needless-errors-of-redis-py.md). With the guide's settings, a subscriber listens on after its gateway restarts, and a lost watch does not outlive its transaction.
- [1647 Rounds and dedicated connections, again](1647-rounds-and-dedicated-connections-again.md). Two known issues were looked at afresh, and each new remedy would cost more than its bug. *Open.*
- [1648 A close hid behind a waiting pipeline](1648-a-close-hid-behind-a-waiting-pipeline.md). A node reads on behind any request that is stuck, so that it sees its client time out and close.
- [1649 Nagle keeps input back too](1649-nagle-keeps-input-back-too.md). Input that has waited for an acknowledgement is suspect only until it has run, and a slow reply no longer switches the test off.
- [1650 A reader took its twin's place](1650-a-reader-took-its-twins-place.md). A reader that has taken its place from a stopping node is answered only once the readers that look the same have come too.
- [1651 A wait for a lock had no age](1651-a-wait-for-a-lock-had-no-age.md). A close counts as a timeout if the first request has been stuck for 0.2 s, however lately the connection has sent anything.
- [1681 What clears a transaction of a left watch](1681-what-clears-a-transaction-of-a-left-watch.md). A watch that a gateway's client has left stops a newer connection's first transaction, unless something proves that the transaction does not need it.
- [1682 A message came before its write](1682-a-message-came-before-its-write.md). Through a gateway, a message now waits for the earlier writes of its pipeline or transaction in every slot.
- [1683 A plus skipped entries at a gateway](1683-a-plus-skipped-entries-at-a-gateway.md). A gateway replaces the `+` of a blocking `XREAD` by 0 if its stream is empty.
- [1685 Clients were displaced while their passwords were checked](1685-clients-were-displaced-while-their-passwords-were-checked.md). A gateway never closes a client for a wait that is its own.
- [1687 A queued UNWATCH discarded its transaction](1687-a-queued-unwatch-discarded-its-transaction.md). A gateway now queues `UNWATCH` after `MULTI`, as Redis does.
- [1814 Waiters starved the holder of their lock](1814-waiters-starved-the-holder-of-their-lock.md). Fourteen scripts that waited for a `COPY` of 0.5 s stretched it to 5.8 s, since each ran again every 4 ms.
- [1820 A closed pipeline was cut at its first blocking command](1820-a-closed-pipeline-was-cut-at-its-first-blocking-command.md). If a client closed while its pipeline waited for a lock, nothing behind its first `XREAD` or `BLPOP` ran, with no fault.
- [1850 Small nodes refused reads within their limits](1850-small-nodes-refused-reads-within-their-limits.md). A read of a stream goes on in slices when it proves long, whatever was estimated, and `DUMP` of a string has the limit of `GET`.
- [1851 A staged string is patched](1851-a-staged-string-is-patched.md). A script's long string may differ from the one that its earlier run had staged.
- [1900 A late close shows in its header](1900-a-late-close-shows-in-its-header.md). Reading a close's IP header spared healthy clients, but let other late writes through, and was taken out. *Open.*
- [1901 A closed client's writes keep their order](1901-a-closed-clients-writes-keep-their-order.md). Reserving a closed client's keys let its writes run in their order, but doubled and lost others, and was taken out. *Open.*
- [1902 Copies of a request show its delay](1902-copies-of-a-request-show-its-delay.md). A request that arrives three times has been held up, and a late write with no sign at all cannot be told from a healthy one.
- [1903 A dead master stays in a round](1903-a-dead-master-stays-in-a-round.md). Showing redis-py a master that had died since its sweep made its round fail, but stalled other clients, and was taken out. *Open.*
- [1904 A next transaction proves nothing](1904-a-next-transaction-proves-nothing.md). Taking valkey-go's next transaction for proof that it has read a refusal ended the errors of `Dedicated`, and let a late write undo a saved one. *Open.*
- [1905 A starved ioredis cannot start](1905-a-starved-ioredis-cannot-start.md). The only failure of the tests of planned operations that starved cores reproduced is ioredis timing out on its own start, as it does with Valkey. *Open.*
- [1906 A late TLS record is not tested](1906-a-late-tls-record-is-not-tested.md). After a short outage, a late write runs if its TLS record takes several packets. *Open.*
- [1931 A malformed EXEC left a gateway in its transaction](1931-a-malformed-exec-left-a-gateway-in-its-transaction.md). A gateway now ends a transaction at any `EXEC`, and spoils one for a `WATCH` that a node would refuse.
- [1932 A gateway popped for a client that had gone](1932-a-gateway-popped-for-a-client-that-had-gone.md). A blocking pop of a client that has hung up runs only if that client has acknowledged its earlier replies, and none of its requests was held up.
- [1933 An event came late after its lane had returned](1933-an-event-came-late-after-its-lane-had-returned.md). An event is compared with the latest version that its slot has been announced in, whichever node did so.
- [1935 A proxy that loses the reply to EXEC](1935-a-proxy-that-loses-the-reply-to-exec.md). No gateway can tell ioredis's repeat of a watched transaction from another client's, once a proxy has acknowledged the reply. *Open.*
- [1936 A transaction outwaited its left watch](1936-a-transaction-outwaited-its-left-watch.md). A gateway keeps a left watch for as long as a transaction that came in time can still be tried.
- [1937 A transaction with no key ran without its watch](1937-a-transaction-with-no-key-ran-without-its-watch.md). A node looks for a lost watch in the slot that a script turns out to use, but a transaction that uses no key is still not checked. *Open.*
- [1938 A gateway forgot a script whose first run failed](1938-a-gateway-forgot-a-script-whose-first-run-failed.md). A gateway keeps each script of a transaction that has compiled, whatever it has returned.
- [1939 Events ended with their owner while no controller ran](1939-events-ended-with-their-owner-while-no-controller-ran.md). A node's own link to an owner now shows its silence too.
- [1940 A blocked subscriber got no messages](1940-a-blocked-subscriber-got-no-messages.md). A gateway passes messages on while their client waits in a blocking command.
- [1941 A stopping gateway cut a pipeline between two pieces](1941-a-stopping-gateway-cut-a-pipeline-between-two-pieces.md). After a long piece of a pipeline, a stopping gateway keeps its last replies back until the client has been quiet for 50 ms.
- [1942 A gateway cannot count keys while slots keep moving](1942-a-gateway-cannot-count-keys-while-slots-keep-moving.md). `DBSIZE` and `FLUSHDB` still fail at a gateway during a reshape, but `DBSIZE` now names the cause. *Open.*
- [1944 Retired stripes counted towards the witnesses](1944-retired-stripes-counted-towards-the-witnesses.md). The number of witnesses now follows only from the stripes that are in use.
- [1945 A silence was told only once](1945-a-silence-was-told-only-once.md). A sender that the map calls silent makes another gap when its link fails.
- [1946 BullMQ takes an uncertain completion for a failure](1946-bullmq-takes-an-uncertain-completion-for-a-failure.md). The `completed` events that BullMQ missed through a gateway were never written, since the library had failed those jobs.
- [1961 A cache outlasted a switch](1961-a-cache-outlasted-a-switch.md). A node now drops its clients' caches when a reshape closes one of its lanes, and not only when it hears of the switch.
- [2052 A dark sender's gap was never told](2052-a-dark-senders-gap-was-never-told.md). A witness now tells of a gap once the sender has been out of its reach for 3 s, whatever the map says.
- [2053 A deaf subscriber stayed open while a link was down](2053-a-deaf-subscriber-stayed-open-while-a-link-was-down.md). A subscription that a living home could not be told of is now closed within 3 s of its answer.

## Credentials and hostile input

- [009 Bounding scripts](009-bounding-scripts.md). Bound C's Lua with hooks and wrappers. *Replaced by [039](039-an-interpreter-for-hostile-scripts.md).*
- [039 An interpreter for hostile scripts](039-an-interpreter-for-hostile-scripts.md). Have our own Lua interpreter, which charges for every step.
- [040 One meter for every request](040-one-meter-for-every-request.md). One limit on CPU time and bytes covers every request.
- [041 Strangers](041-strangers.md). One structure bounds the unauthenticated connections of every port.
- [042 A relay at a dead node's address](042-a-relay-at-a-dead-nodes-address.md). Processes that have a secret always speak TLS to each other.
- [076 Users, and credentials that change while serving](076-users-and-credentials-that-change.md). Users and credentials come from files that are reloaded.
- [106 What a client or another user could still do](106-log-outs-prefixes-and-files.md). A killed client runs nothing, prefixes are found by hash, and files are private.
- [231 A forged object killed every node that restored it](231-a-forged-object-killed-every-restorer.md). Every number is checked, a reader's panic stops only its thread, and no lane gets a third restorer unasked.
- [237 A maze of certificates](237-a-maze-of-certificates.md). Every verifier refuses a chain with many paths before it searches.
- [238 Keys that share a bucket](238-keys-that-share-a-bucket.md). A crowded bucket makes the index grow, and no step is tried again as it was.
- [253 Planted directories](253-planted-directories.md). The backup's directory and the controller's are checked for their owner.
- [254 An RDB file that expands](254-an-rdb-file-that-expands.md). Limits apply to each piece as it is read.
- [265 A pipe stopped every reload](265-a-pipe-stopped-every-reload.md). What a pipe gave is kept.
- [361 A huge object was read whole](361-a-huge-object-was-read-whole.md). Manifests, parts and headers have a bound, and logs are read in pieces.
- [467 A dry run with no rights](467-a-dry-run-with-no-rights.md). A forbidden write only has its keys looked up.
- [752 Typed files are read as they were meant, or refused](752-typed-files-are-read-as-meant.md). One reader decodes every typed file, a secret is never tidied, and an ambiguous line is refused by its number.
- [1150 A long string switched a user's rights off](1150-a-long-string-switched-a-users-rights-off.md). A request that had saved its progress ran its scripts with every right, so now only the request's own first check is skipped, and no progress outlives its request.
- [1166 Controllers never reloaded their credentials for etcd](1166-controllers-never-reloaded-their-credentials-for-etcd.md). The files of the `--etcd-` flags are now watched by the same code as all other credentials.
- [1171 A reload took up a certificate that everyone refuses](1171-a-reload-took-up-a-certificate-that-everyone-refuses.md). A process now keeps its certificate if the new one fails the check that its peers will make.
- [1187 One bad file of credentials spoilt the others](1187-one-bad-file-of-credentials-spoilt-the-others.md). Two fixes of reloading had made a bad certificate replace a good one for etcd, and a refused certificate freeze the users.
- [1254 No rewrite of a configuration with secrets](1254-no-rewrite-of-a-configuration-with-secrets.md). `cut-over` put the source's password into a file that everybody could read, so it now refuses such a rewrite unless the operator allows it.
- [1282 The operator's user stayed in the file](1282-the-operators-user-stayed-in-the-file.md). A command that has taken the fence out of a server's file saves once more, after it has deleted its own user.
- [1311 A connection kept its former user's rights](1311-a-connection-kept-its-former-users-rights.md). A new login is carried to the subscriber's link, and breaks the watch.
- [1322 A gateway opened a user with no password to the network](1322-a-gateway-opened-a-user-with-no-password-to-the-network.md). An exposed gateway asks a node whether each login's user takes any password.
- [1323 Anyone could log in as the import's user](1323-anyone-could-log-in-as-the-imports-user.md). With no secret, that user exists only on loopback.
- [1324 Invisible characters and settings' names passed as secrets](1324-invisible-characters-and-settings-names-passed-as-secrets.md). Unicode's own tables decide what is invisible.
- [1325 Names of keys leaked to users who may not list them](1325-names-of-keys-leaked-to-users-who-may-not-list-them.md). Events follow the rules on keys, and a forbidden scan cannot be got round.
- [1345 A client could send the gateway's own ping](1345-a-client-could-send-the-gateways-own-ping.md). The ping that needs no right now names its link's random number.
- [1346 Beside old nodes, a gateway took no answer for yes](1346-beside-old-nodes-a-gateway-took-no-answer-for-yes.md). If a node of 0.2.0 does not know a question about rights, the gateway tries the thing itself.
- [1684 A transaction needed the right to EVAL](1684-a-transaction-needed-the-right-to-eval.md). A gateway turns a queued `EVALSHA` into `EVAL` only for a user who may send that.
- [1811 Two more bad certificates were taken up](1811-two-more-bad-certificates-were-taken-up.md). A reload accepted a chain that repeats its bundle, and at a controller, a certificate without the controller's name.

## Backups, and moving in

- [065 A backup with no fork: checkpoints, and a log for each node](065-a-log-for-each-node.md). Back up with checkpoints and a log for each node, and no fork.
- [066 Removing old backups with no lock and no trusted clock](066-retention-without-a-leader.md). Any node may remove old objects, with no lock and no trusted clock.
- [067 A restore is a job in the map](067-restoring-through-the-map.md). A restore is a job in the map, which the nodes carry out. *Replaced in part by [104](104-a-restore-that-fits.md).*
- [068 What a backup costs, and how fast it is restored](068-what-a-backup-costs.md). What a backup and a restore cost, and a real power cut.
- [069 Redis's formats, in and out](069-redis-formats-in-and-out.md). Import RDB files by staging them as a backup.
- [070 An estimate from a sample](070-an-estimate-from-a-sample.md). `estimate` stores its sample in a real keyspace, rather than model one.
- [104 A restore that fits](104-a-restore-that-fits.md). A restored value keeps its dictionary, and a lane is built within a bound.
- [114 A backup that is thinned with age](114-a-backup-that-is-thinned.md). Keep every moment for an hour, and exact restore points for a day.
- [228 A backup that was outranked, and said that it was current](228-a-backup-that-was-outranked.md). An owner lists the backup, and ranks above what it finds.
- [229 A restore that was run again](229-a-restore-that-was-run-again.md). The job in the map says what it covers, what was given up since, and what it skipped.
- [230 A backup that was dated by one clock](230-a-backup-dated-by-one-clock.md). Nodes date the backup by the median of the hosts' clocks, and leave their own clocks' steps out.
- [232 A cancelled restore erased keys that it had not touched](232-a-cancelled-restore-erased-untouched-keys.md). A half-written lane says so in its first bytes, and only such a lane is emptied.
- [233 A backup that did not fit into the cluster that made it](233-a-backup-that-did-not-fit-its-own-cluster.md). A claim that falls short may still be enough, and a restore may go a sixteenth beyond the limits.
- [234 An old job blocked `restore --lost`](234-an-old-job-blocked-a-restore-of-lost-slots.md). A finished job says nothing of a new loss.
- [235 `status` claimed more than a restore gave](235-status-claimed-more-than-a-restore-gave.md). A node's store must be the one that most owners write to, and an owner that is not heard may still be writing.
- [236 A backup that never recovered from a hung mount](236-a-backup-that-never-recovered-from-a-hung-mount.md). A task whose call on a directory hangs is run again beside it.
- [340 The announced moment repeated a restore](340-the-announced-moment-repeated-a-restore.md). It differed from the job's by some microseconds.
- [341 `restore --lost` overwrote the slots of a cancelled restore](341-a-restore-of-lost-slots-overwrote-cancelled-ones.md). The job now knows which closed lanes only wait to be opened.
- [342 Unfinished files were never pruned](342-unfinished-files-were-never-pruned.md). No listing showed them.
- [343 A node with no good time to go on from misdated its backup](343-a-node-with-no-good-time-to-go-on-from.md). It now takes the other nodes' dates.
- [360 A restore that was run again across a fork](360-a-restore-across-a-fork.md). The merge spares the lanes that the other side has opened.
- [420 A store that was swapped for a copy](420-a-store-that-was-swapped-for-a-copy.md). Owners must see each other's new marks, and their own new segments.
- [421 A restore went by dates that were in doubt](421-a-restore-went-by-dates-that-were-in-doubt.md). Nodes record each step of the clocks, and `--until` is then refused.
- [468 Two clocks that were read in the wrong order](468-two-clocks-read-in-the-wrong-order.md). A pause between them can only date a backup too early.
- [480 The first clock to return set the time](480-the-first-clock-to-return-set-the-time.md). A median takes most of the hosts that have lanes, up or not.
- [482 An uncounted lane was called empty](482-an-uncounted-lane-was-called-empty.md). A restore no longer advises `--until` for it.
- [503 A date beyond every clock](503-a-date-beyond-every-clock.md). The error in a step's size now points towards the node's own clock.
- [564 A lag that was only shown](564-a-lag-that-was-only-shown.md). After a move, the former owner's report aged until the new owner's next. A node now reports once it has copied a lane.
- [566 A restore waits for a lost stripe](566-a-restore-waits-for-a-lost-stripe.md). Every slot stayed closed. The restore is now refused.
- [584 A second merge ended a cancel](584-a-second-merge-ended-a-cancel.md). The cancelling job begins at the merge.
- [585 A second run forgot the check](585-a-second-run-forgot-the-check.md). It is cancelled as the first would be.
- [610 A cancelled restore was revived](610-a-cancelled-restore-was-revived.md). A later run is cancelled too, after a second fork.
- [611 A cancel opened a lost lane empty](611-a-cancel-opened-a-lost-lane-empty.md). The job that fills it prevails.
- [620 A second run overwrote lanes that were closed again](620-a-second-run-overwrote-lanes-that-were-closed-again.md). They are spared as open ones are.
- [621 A restore succeeded without its lanes](621-a-restore-succeeded-without-its-lanes.md). The merge gives the job a new id.
- [622 A second merge opened half-written lanes](622-a-second-merge-opened-half-written-lanes.md). A job that takes lanes over begins at the merge.
- [625 A checkpoint set the lag back](625-a-checkpoint-set-the-lag-back.md). Only a chain's first one changes it.
- [635 One rule for merging restores](635-one-rule-for-merging-restores.md). A lane is loaded only while a request for it stands, and a model checks that.
- [636 A restore went on with a partly cancelled one](636-a-restore-went-on-with-a-partly-cancelled-one.md). Only `--lost` does so now.
- [650 An heir missed a step of a restore](650-an-heir-missed-a-step-of-a-restore.md). To close or open a lane begins a new epoch.
- [651 A merge opened a given-up lane empty](651-a-merge-opened-a-given-up-lane-empty.md). To give it up asks for it anew.
- [652 A cancelled restore looked finished](652-a-cancelled-restore-looked-finished.md). `status` goes on hiding its source.
- [762 No command closes keys unless it can finish](762-no-command-closes-keys-unless-it-can-finish.md). A restore, an import or a flush is refused unless its lanes take writes, and a cancel opens the untouched lanes even if they take none.
- [763 The age of what status knows of the backup](763-the-age-of-what-status-knows-of-the-backup.md). `status` says how long ago the store was checked, beside how far the backup is behind.
- [891 A live import as a client of the lanes](891-a-live-import-as-a-client-of-the-lanes.md). Follow each master by `PSYNC`, and write its offset in the same transaction as its writes, into lanes where nothing expires.
- [892 The cut-over and the way back](892-the-cut-over-and-the-way-back.md). Close the source by taking its users' keys away, and send it whole keys for as long as the operator may want to return.
- [893 A bucket that throttles, and charges for listings](893-a-bucket-that-throttles-and-charges.md). Let a restore's reads share a window that shrinks when the bucket refuses them, and have each node list only its own checkpoints, and seldom.
- [1000 A fence that outlasts a restart](1000-a-fence-that-outlasts-a-restart.md). Each server of the source saves its fence, `cut-over` refuses a server that cannot, and a write that gets through all the same is reported and kept.
- [1001 A beacon in the bucket](1001-a-beacon-in-the-bucket.md). One owner rewrites an object that all read, so a swapped bucket is noticed in half a minute, and each survey lists only one lane.
- [1090 The source is usable at any moment](1090-the-source-is-usable-at-any-moment.md). The fence also takes away the commands that name no key, and a long list, stream or string is locked while it is read for the way back.
- [1154 A cancelled restore said that empty slots had their keys](1154-a-cancelled-restore-said-that-empty-slots-had-their-keys.md). A lane that was given up for `restore --lost` is now named as empty when the restore is cancelled.
- [1155 Lost lanes were given up for a restore that could not finish](1155-lost-lanes-were-given-up-for-a-restore-that-could-not-finish.md). `restore --lost` now checks, in the map that it is about to propose, that every emptied lane can be written, and its dry run asks the same.
- [1157 A flag for retention was ignored, and its absence was not](1157-a-flag-for-retention-was-ignored-and-its-absence-was-not.md). Each of the backup's three settings now changes if it is given, and stays as it is stored otherwise.
- [1158 A missing mount was taken for a damaged backup](1158-a-missing-mount-was-taken-for-a-damaged-backup.md). With `--skip-damaged`, a node now skips a missing object only in slots where the operator's command missed it too.
- [1159 A restore loaded an older moment than it announced](1159-a-restore-loaded-an-older-moment-than-it-announced.md). A reader now loads a lane only if its log reaches the moment that the operator was told.
- [1164 backup verify counted retired lanes](1164-backup-verify-counted-retired-lanes.md). `backup verify` now counts only the keys that a restore to the latest moment would take from each checkpoint.
- [1165 An append-only directory was loaded in part](1165-an-append-only-directory-was-loaded-in-part.md). `restore --from` now refuses an input of which the RDB files that it would read are only a part.
- [1167 One unanswered read made a whole backup look incomplete](1167-one-unanswered-read-made-a-whole-backup-look-incomplete.md). The beacon in a bucket now counts as standing still only by probes that were answered.
- [1172 A cancelled restore did not name the slots that it had replaced](1172-a-cancelled-restore-did-not-name-the-slots-that-it-had-replaced.md). `restore --cancel` now names the slots that had been restored already.
- [1180 A restore is tried before it replaces any key](1180-a-restore-is-tried-before-it-replaces-any-key.md). `restore --replace` gave up keys before it knew that the backup was sound and would fit, so the nodes now build every lane once before they overwrite any.
- [1182 Verify called lanes sound that it never read](1182-verify-called-lanes-sound-that-it-never-read.md). `backup verify` took any checkpoint that had vanished for pruned, and counted it as sound and empty.
- [1183 Skipping damage still emptied sound slots](1183-skipping-damage-still-emptied-sound-slots.md). With `--skip-damaged`, a page object that one node could not see counted as damage.
- [1184 A given log retention was cut in silence](1184-a-given-log-retention-was-cut-in-silence.md). `--backup-log-retention` was capped by a stored retention, and `--backup off` forgot both, so history was deleted early.
- [1186 A flush promised an undo that the backup could not give](1186-a-flush-promised-an-undo-that-the-backup-could-not-give.md). `flush` said that `restore --until` could undo it, though the backup's store had been down while the keys were written.
- [1188 Two more inputs were restored in part](1188-two-more-inputs-were-restored-in-part.md). `restore --from` loaded a stale `dump.rdb` beside an append-only directory, and an export that lacked a file, and exited with 0.
- [1191 A backup that just passed its trial did not fit](1191-a-backup-that-just-passed-its-trial-did-not-fit.md). A backup that was up to 4% too large passed [the trial](1180-a-restore-is-tried-before-it-replaces-any-key.md), and the restore then failed with the old keys replaced.
- [1192 A restore skipped its trial beside an unfinished one](1192-a-restore-skipped-its-trial-beside-an-unfinished-one.md). After a failed `restore --lost`, `--replace` made no trial, and destroyed the keys that had survived.
- [1193 A refused restore erased the record of a finished one](1193-a-refused-restore-erased-the-record-of-a-finished-one.md). A restore that its trial refused had taken the place of a finished job, whose command then repeated it over later writes.
- [1202 Sets that were saved out of order](1202-sets-that-were-saved-out-of-order.md). A collection that release 0.2.0 saved with members twice is found by an audit, refused by name, reported by `backup verify`, and repaired by a restore.
- [1219 A repair keeps what clients read](1219-a-repair-keeps-what-clients-read.md). Of a member's two entries in a damaged collection, a restore keeps the one that a search finds.
- [1221 A restore names what it repairs](1221-a-restore-names-what-it-repairs.md). `restore` and `export` print the name of each damaged collection that they repair.
- [1250 No server of a source is believed alone](1250-no-server-of-a-source-is-believed-alone.md). Both switches ran against a master that Sentinel had replaced, so they now ask every server that the map remembers, and refuse unless all agree.
- [1251 A saved fence and the append-only file](1251-a-saved-fence-and-the-append-only-file.md). A fenced source dropped the transactions of its append-only file at a restart, so the file is now rewritten before the fence is saved.
- [1252 `go-back` checks as much when it is run again](1252-go-back-checks-as-much-when-it-is-run-again.md). A second `go-back` opened a source that had crashed since the comparison, so the map now records which masters were compared.
- [1253 Stray writes are recorded in the map](1253-stray-writes-are-recorded-in-the-map.md). Writes that had passed the fence were forgotten in a restart or overwritten between two patrols, so the map now records them, and the sender looks before each batch.
- [1255 An eviction voids the way back](1255-an-eviction-voids-the-way-back.md). `go-back --compare` succeeded though the source had evicted keys, so an eviction now has every key sent again.
- [1256 An error is no death of a cluster](1256-an-error-is-no-death-of-a-cluster.md). `go-back --from` opened the source whenever it could not ask a controller, so it now looks for living nodes.
- [1257 A fence names its job](1257-a-fence-names-its-job.md). Cancelling a rehearsal opened a source that the real move had closed, so only the job that raised a fence now lowers it.
- [1258 An unsaved fence is not saved](1258-an-unsaved-fence-is-not-saved.md). `--unsaved-fence` saved the fence all the same, so the choice is now in the map, where the nodes read it too.
- [1259 A fence ends waiting clients](1259-a-fence-ends-waiting-clients.md). Redis 7.0 served clients that were blocked before the fence, so raising a fence now closes their connections.
- [1260 Replicas of replicas are fenced](1260-replicas-of-replicas-are-fenced.md). A replica of a replica was never fenced, so a survey now follows every server's master and replicas.
- [1261 The pause of a switch has one deadline](1261-the-pause-of-a-switch-has-one-deadline.md). A frozen replica kept both sides closed for 3.1 s, so every wait between closing one side and deciding the move now ends at one deadline.
- [1262 A fence covers channels and listings](1262-a-fence-covers-channels-and-listings.md). The fenced source still served subscribers, `KEYS` and `SCAN`, so the fence now takes those away too.
- [1263 A failed save of the opened source is reported](1263-a-failed-save-of-the-opened-source-is-reported.md). `go-back` hid that the source could not save its users, so it now fails and names the server.
- [1264 A new user is no breach](1264-a-new-user-is-no-breach.md). Adding a user to the source was reported as stray writes, so writes are now counted from the last patrol.
- [1265 A replayed consumer is seen now](1265-a-replayed-consumer-is-seen-now.md). A consumer that was made during an import had been idle since 1970, so `XGROUP` is now replayed with the real time.
- [1266 A switch outlasts the source's timeout](1266-a-switch-outlasts-the-sources-timeout.md). `cut-over` always failed if its comparison outlasted the source's `timeout`, so it now connects again.
- [1267 Keys are copied in place of a command](1267-keys-are-copied-in-place-of-a-command.md). One command on a large value stopped an import, so a command that a lane refuses now has its keys copied from the master.
- [1268 A range of names among different scores](1268-a-range-of-names-among-different-scores.md). `ZREMRANGEBYLEX` removed other members than at the source, so a name is now sought over the ranks, and an import copies such a set.
- [1271 A fence that Sentinel has saved](1271-a-fence-that-sentinel-has-saved.md). `go-back` left an unsaved fence in a file that Sentinel had rewritten, so it now saves wherever somebody else may have.
- [1272 A stranger at a replica's address](1272-a-stranger-at-a-replicas-address.md). The nodes fenced an unrelated Redis that had got a retired replica's address, so an address alone no longer makes a server ours.
- [1273 Replacing a kept copy takes a flag](1273-replacing-a-kept-copy-takes-a-flag.md). Any run of `import` replaced a kept copy with a restarted master's keys, so that now takes `--replace-copy`.
- [1274 A count of evictions can be reset](1274-a-count-of-evictions-can-be-reset.md). `CONFIG RESETSTAT` cancelled the resend after an eviction, so the sender now voids the logs itself.
- [1275 Rules that are added to a fenced user](1275-rules-that-are-added-to-a-fenced-user.md). A pattern that was added to a fenced user replaced its kept rules, so the two are now joined.
- [1276 Opening a source after the move has ended](1276-opening-a-source-after-the-move-has-ended.md). After `--finish`, `go-back --from` opens the source while Stripewell serves, and we have kept that.
- [1277 A copy to another database took a detour](1277-a-copy-to-another-database-took-a-detour.md). An import skipped `COPY … DB 1` in silence, so the worker now stops at it.
- [1451 A restore waited for hosts that were there](1451-a-restore-waited-for-hosts-that-were-there.md). `restore --lost` was refused for good if a lost lane had a stand-in, even after the missing hosts had come back empty.
- [1804 A loss beside an unfinished restore was tied to its moment](1804-a-loss-beside-an-unfinished-restore-was-tied-to-its-moment.md). After a power cut beside an unfinished `restore --until`, the only way on discarded the writes that the backup had since.
- [1805 A cancel did not name all that had been replaced](1805-a-cancel-did-not-name-all-that-had-been-replaced.md). `restore --cancel` said that slots still had their keys which the restore had just overwritten, or that nothing was changed when all were.
- [1806 A restore was reported before the backup had it](1806-a-restore-was-reported-before-the-backup-had-it.md). A power cut 2.5 s after "Restored" brought the undone mistake back in a quarter of the slots, and lost their later writes.
- [1807 Two more ways to forget a finished restore](1807-two-more-ways-to-forget-a-finished-restore.md). A finished restore was repeated over later writes, if a refused command had come in between.
- [1808 The command tries a restore that the nodes cannot](1808-the-command-tries-a-restore-that-the-nodes-cannot.md). `restore --replace` made no trial at cluster version 2, or when it started over, so it could give keys up for a backup that was damaged or too large.
- [1810 Each segment looks for the one before it](1810-each-segment-looks-for-the-one-before-it.md). `status` called a backup current for up to 35 s after its store was swapped for an older copy, and again once the node had filled that copy.
- [1815 A closed lane dropped its last writes from the backup](1815-a-closed-lane-dropped-its-last-writes-from-the-backup.md). A restore ended every lane's backup as it began, so lanes that it never wrote lost writes to a later `restore --lost`.
- [1816 A refused restore needed a quorum to make way](1816-a-refused-restore-needed-a-quorum-to-make-way.md). After a power cut, `restore --lost` failed for lack of votes if a refused restore was still in the map.
- [1817 What a loss leaves of an interrupted restore](1817-what-a-loss-leaves-of-an-interrupted-restore.md). `restore --lost` now says what it makes of an interrupted restore or flush, but cannot finish one. *Replaced in part by [1990](1990-a-restore-is-finished-after-a-loss.md).*
- [1818 One owner that missed an object raised a false alarm](1818-one-owner-that-missed-an-object-raised-a-false-alarm.md). If only one owner missed objects in a bucket, `status` said for a minute that its store was not mounted.
- [1968 A closed source outranked its targets](1968-a-closed-source-outranked-its-targets.md). A lane that a reshape has closed no longer vouches for its backup, and a new lane outranks its own node's old checkpoints like any others.
- [1990 A restore is finished after a loss](1990-a-restore-is-finished-after-a-loss.md). `restore --lost` sets an interrupted restore aside, and that restore's next run loads only the slots that lack its keys.
- [1991 A cancel called replaced slots kept](1991-a-cancel-called-replaced-slots-kept.md). `restore --cancel` names every slot that was replaced, and those of which it cannot know.
- [1992 A cancel stops a command that is preparing](1992-a-cancel-stops-a-command-that-is-preparing.md). The map records the version of each cancel, and the controller refuses a restore whose command began before it.
- [1993 A flush trusted an old look at the store](1993-a-flush-trusted-an-old-look-at-the-store.md). `flush` makes a round of the backup before it deletes.
- [1994 A restart lifted the refusal beside a flush](1994-a-restart-lifted-the-refusal-beside-a-flush.md). `restore --lost` is also refused if a flush has opened the lost lanes without emptying them.
- [1995 Staged keys outlasted their job](1995-staged-keys-outlasted-their-job.md). `restore` removes the staged keys of any job that has left the map while it ran.

## Stored formats and upgrades

- [740 The upgrade from the first release](740-the-upgrade-from-the-first-release.md). The protocol breaks once, and each process converts the map that release 0.1.0 stored as it reads it, so the upgrade is to stop everything and start the new build on the same directories.
- [741 Everything stored has a version](741-everything-stored-has-a-version.md). Bytes whose checksum is right and which cannot be read are another build's, so a process says that and stops before it changes anything.
- [890 The versions of RDB](890-the-versions-of-rdb.md). Read every version of RDB that is current, and refuse an unknown type by its name rather than a file by its number.
- [1162 An exported stream crashed the server that loaded it](1162-an-exported-stream-crashed-the-server-that-loaded-it.md). Servers disagree on how to store an item of exactly 16,383 bytes, so `export` refuses such a stream by name until the operator says which layout to write.
- [1174 The documented way back to 0.1.0 did not work](1174-the-documented-way-back-to-0-1-0-did-not-work.md). The way back to 0.1.0 goes by an export, since that release cannot read lanes that have newer records.
- [1203 A list counts its elements](1203-a-list-counts-its-elements.md). A packed list's length is counted from its elements, and no longer worked out from a statistic that a far expiry drops.
- [1210 Far expiries of fields are capped for Redis](1210-far-expiries-of-fields-are-capped-for-redis.md). A field that expires after the year 10889 is given to Redis with the latest time that Redis takes.
- [1215 The version of a stream's payload](1215-the-version-of-a-streams-payload.md). `DUMP` of a stream still takes the oldest version that loses nothing, and the reference now says which that is. *Replaced by [1553](1553-dump-of-a-queue-suits-redis-7-0.md).*
- [1220 A suspect lane is checked before use](1220-a-suspect-lane-is-checked-before-use.md). A lane's header shows whether an earlier release has made a large collection in it, and no collection of such a lane is used or freed until it has been checked.
- [1269 The way back asks for the layout of streams](1269-the-way-back-asks-for-the-layout-of-streams.md). A stream with a value of 16,378 bytes crashed a Redis 8 source on the way back, so the sender now has the master show its own layout.
- [1408 The last map of the first release had no vote](1408-the-last-map-of-the-first-release.md). A map of 0.1.0 gets no successor while more than m whole places of some stripe are missing.
- [1553 The payload of a queue suits Redis 7.0](1553-dump-of-a-queue-suits-redis-7-0.md). `DUMP` writes a stream in the format of Redis 7.0 at the newest, which reverses [1215](1215-the-version-of-a-streams-payload.md).
- [1809 Every lane of an earlier release is audited](1809-every-lane-of-an-earlier-release-is-audited.md). A damaged packed set escaped the check if 0.2.0 had renamed it while it was its lane's only key.

## Operating

- [113 A status that says only what it knows](113-a-status-that-says-only-what-it-knows.md). A node is living, away or neither; the third makes the health `unknown`, and the simulator judges every claim.
- [115 A dashboard that is tested, and the flags that could go](115-a-dashboard-and-fewer-flags.md). Each query is put to a real Prometheus through failures; few flags could be worked out.
- [212 A drain that ended by itself](212-a-drain-that-ended-by-itself.md). Drains are kept by address until they are cancelled.
- [213 Protected, with three lanes on a host](213-protected-with-three-lanes-on-a-host.md). Slack counts hosts, and a crowded stripe is degraded.
- [214 `safe-to-stop` said yes with no state directory](214-safe-to-stop-with-no-directory.md). A node looks for its files as a start would.
- [225 A loss that went beyond its list](225-a-loss-beyond-its-list.md). The controller gives up only listed lanes, of nodes that are known or said to have stopped.
- [226 A refusal that took effect](226-a-refusal-that-took-effect.md). A request is not refused while a swap that carries it may land.
- [227 Served keys that were called refused](227-served-keys-called-refused.md). Slots with an undecodable page are listed apart, and given up only on request.
- [261 A serving node that was called away](261-a-serving-node-called-away.md). A mark of silence counts only while the detector agrees.
- [325 Drained, with the only copy](325-drained-with-the-only-copy.md). Kept lanes count before a drain is over.
- [365 Keys called refused on a dead node's word](365-keys-called-refused-on-a-dead-nodes-word.md). Only a member that is up can witness a closed port.
- [416 An owner that was given up for its stand-in](416-an-owner-that-was-given-up-for-its-stand-in.md). `accept-loss` spares a place that has a way back.
- [440 No warning for a whole rack](440-no-warning-for-a-whole-rack.md). `status` tries the loss of the fullest rack too.
- [466 A unit's memory limit was missed](466-a-units-memory-limit-was-missed.md). `server` reads the limits of all its control groups.
- [470 `protected`, with a lost state directory](470-protected-with-a-lost-state-directory.md). It is `degraded` until the node is drained.
- [501 Keys called refused on a blamed node](501-keys-called-refused-on-a-blamed-node.md). It serves until the map has a halt.
- [521 Half the nodes vouched for an old map](521-half-the-nodes-vouched-for-an-old-map.md). With no store, a status needs over half.
- [523 A node that was back was called unheard](523-a-node-that-was-back-was-called-unheard.md). `status` says that the map has yet to follow.
- [550 Spares made a majority](550-spares-made-a-majority.md). With no store, a status counts only the holders that it hears.
- [560 The other side gained nodes](560-the-other-side-gained-nodes.md). With no store, a status claims nothing once a stripe is split in two that could each rebuild it.
- [563 A dead holder came back on the other side](563-a-dead-holder-came-back-on-the-other-side.md). With no store, a status reckons with the dead, with layers and with moves.
- [576 A host was asked for that had been added](576-a-host-was-asked-for-that-had-been-added.md). With no store, a status says nothing of spare hosts.
- [577 A move ended on the other side](577-a-move-ended-on-the-other-side.md). With no store, a status claims nothing while it misses the target of a move.
- [593 A stripe that was called beyond repair](593-a-stripe-that-was-called-beyond-repair.md). It only waited for a lane to catch up.
- [596 Keys called refused on the lesser side](596-keys-called-refused-on-the-lesser-side.md). Under a narrow code, k unheard holders may serve.
- [615 A discarded lane was still awaited](615-a-discarded-lane-was-still-awaited.md). `status` goes by what the node has kept.
- [628 Keys that were read were called refused](628-keys-that-were-read-were-called-refused.md). An owner says whether it has a lease while a vote is awaited. *Replaced by [700](700-a-vote-on-each-version.md).*
- [660 Refused keys were called readable](660-refused-keys-were-called-readable.md). `status` doubts the owner while a holder is unheard, or its link stalled.
- [665 Keys called refused that dead holders served](665-keys-called-refused-that-dead-holders-served.md). Those that the map calls dead count towards a lease.
- [751 Ready means that the next server may stop](751-ready-means-the-next-may-stop.md). A controller decides a node's `/readyz` with the check of `safe-to-stop`, and a node that is ready stays ready.
- [761 A flush of the whole cluster](761-a-flush-of-the-whole-cluster.md). `stripewell flush` is a job in the map that closes every lane, empties each by one write, and opens any that it cannot write.
- [764 No live move by replaying the stream](764-no-live-move-by-replaying-the-stream.md). The documents no longer advise a live move with a tool that replays the source's stream, and the only safe way in stops the writes. *Replaced by [891](891-a-live-import-as-a-client-of-the-lanes.md).*
- [912 A build with no protoc, and a Helm chart](912-a-newcomer-and-kubernetes.md). The controller speaks etcd's few messages itself, leaves compaction to etcd, and has a chart that was run on a real control plane.
- [1100 A manual by task](1100-a-manual-by-task.md). The guides were rewritten with one job for each page, plain sentences, and no budget of words.
- [1101 A reader follows the manual](1101-a-reader-follows-the-manual.md). A cluster was deployed, broken, upgraded and given another code from the guides alone; no write was lost, one step of the upgrade was harmful, and several steps were missing.
- [1153 A flush reached another cluster than it named](1153-a-flush-reached-another-cluster-than-it-named.md). `--at` and `--controller` now count as one setting, which the strongest source gives, and a command that destroys says which cluster it is about to change.
- [1156 A scrub vouched for pages that it had skipped](1156-a-scrub-vouched-for-pages-that-it-had-skipped.md). `scrub` now begins again if any node took its lanes back during the round.
- [1160 accept-loss found no loss when there was no map](1160-accept-loss-found-no-loss-when-there-was-no-map.md). `accept-loss` now fails while no controller has the map.
- [1161 A restarted controller forgot which loss had been listed](1161-a-restarted-controller-forgot-which-loss-had-been-listed.md). A controller that has not seen a loss begin now assumes that a shorter list was shown, so a command with no `--list` shows the new list and refuses.
- [1163 An interrupted flush held up every later reshape](1163-an-interrupted-flush-held-up-every-later-reshape.md). A finished flush or restore whose command has gone now stays in the map beside a reshape, and holds nothing up.
- [1168 A server with a wrong name was given keys](1168-a-server-with-a-wrong-name-was-given-keys.md). A new node now joins only if the controller can look its name up, and no member that is heard has its address for clients.
- [1169 A server ignored its advertised name for the peers' port](1169-a-server-ignored-its-advertised-name-for-the-peers-port.md). Peers now dial `--advertise-host` if that name stands for their address, and a node refuses a certificate that lacks what its peers dial.
- [1170 A server's defaults overrode its nodes' settings](1170-a-servers-defaults-overrode-its-nodes-settings.md). `stripewell server` now reads what its nodes have been given, and passes them a default only where they have nothing.
- [1175 accept-loss gave up the lanes of a node that was running](1175-accept-loss-gave-up-the-lanes-of-a-node-that-was-running.md). `accept-loss` and `restore --lost` now call each node that the operator says has stopped, and refuse if a new process answers there.
- [1176 Three suspected losses that are still there](1176-three-suspected-losses-that-are-still-there.md). A tester showed three losses that the journal had suspected: one is an open bug, and no check can prevent the other two.
- [1181 A node's address for its controller led to another cluster](1181-a-nodes-address-for-its-controller-led-to-another-cluster.md). `flush --at NODE` through a tunnel flushed the cluster on the operator's own machine, because both had a controller at `127.0.0.1:6999`.
- [1185 Confirmations were inherited and variables were ignored](1185-confirmations-were-inherited-and-variables-were-ignored.md). Three rules of the reference on the sources of settings did not hold.
- [1189 A scrub forgot the damage of a node that restarted](1189-a-scrub-forgot-the-damage-of-a-node-that-restarted.md). `scrub` said that every page was sound after it had repaired one, if that node restarted before the end.
- [1278 A failed cut-over held its clients](1278-a-failed-cut-over-held-its-clients.md). A cut-over that fails changes the map while it opens the source, and not afterwards.
- [1279 The way back replaces only what it has seen](1279-the-way-back-replaces-only-what-it-has-seen.md). A key of the source is replaced only if it is as it was before the node looked for stray writes.
- [1280 A reset of the statistics leaves a trace](1280-a-reset-of-the-statistics-leaves-a-trace.md). The move runs a command that no application uses, and trusts a server's counts only while they include that call.
- [1281 Going back after the finish closes the cluster](1281-going-back-after-the-finish-closes-the-cluster.md). `go-back --from` closes a running cluster whose fence it is about to lower, and that cluster keeps its keys.
- [1283 An import broke Valkey's resharding](1283-an-import-broke-valkeys-resharding.md). An import passes over `CLUSTER SETSLOT`, and both switches refuse while a slot of the source is half moved.
- [1284 A stamp that expiry does not change](1284-a-stamp-that-expiry-does-not-change.md). A key whose value has changed under its stamp is tried again by the master's count of writes.
- [1285 The dry run missed a source with no EVAL](1285-the-dry-run-missed-a-source-with-no-eval.md). `import` refuses a source that cannot run scripts, before it copies anything.
- [1286 A restored cluster served beside its source](1286-a-restored-cluster-served-beside-its-source.md). `go-back --from` also closes a cluster that has a node at an address which the fence names.
- [1418 A drain took the room for rebuilds](1418-a-drain-took-the-room-for-rebuilds.md). A drain is refused if the lanes would then take over 95% of the room of all but two of the other hosts.
- [1450 No lanes are given up unlisted](1450-no-lanes-are-given-up-unlisted.md). If its controller knows of no list, `accept-loss --yes` or `restore --lost` now shows one and changes nothing.
- [1455 Silence in a standstill is only a doubt](1455-silence-in-a-standstill-is-only-a-doubt.md). A controller with no quorum now lists a silent owner's slots as doubtful, and not as refused, if enough holders for a lease are silent with it. *Open.*
- [1721 A drain asks the nodes' own rule](1721-a-drain-asks-the-nodes-own-rule.md). The limit on writes has moved to a crate of its own, and a controller runs it on the map that a drain would make.
- [1732 A new controller accepted any drain](1732-a-new-controller-accepted-any-drain.md). A drain waits until every working node has told the controller what it holds.
- [1800 A dry run of import cancel was a real one](1800-a-dry-run-of-import-cancel-was-a-real-one.md). `import --cancel --dry-run` deleted every key, since the parser waives a required flag when another conflicts with it.
- [1801 A power cut on the way back left no way out](1801-a-power-cut-on-the-way-back-left-no-way-out.md). With half of the votes lost after a cut-over, every command refused and named another that refused too.
- [1802 Lanes that were given up were sent to the source](1802-lanes-that-were-given-up-were-sent-to-the-source.md). After an interrupted `go-back` and `accept-loss`, the advised `go-back --resend` deleted every key of the source.
- [1803 A stopped import took any rerun for consent](1803-a-stopped-import-took-any-rerun-for-consent.md). If an import had stopped at a command, a plain `import` replaced its copy by a master that had restarted empty.
- [1812 Four leads in the chart](1812-four-leads-in-the-chart.md). The chart's alerts never saw a process that was down, and a rolling switch to TLS would have stalled with keys out.
- [1962 A drain missed the lanes of a dead node](1962-a-drain-missed-the-lanes-of-a-dead-node.md). The check of a drain now counts every place of every stripe, and applies to a node that is away too.
- [1996 A resend overwrote a reopened source](1996-a-resend-overwrote-a-reopened-source.md). `go-back --resend` overwrites a master only if its shard is known to have stayed closed, or `--overwrite` names it.
- [1997 A resend sent nothing](1997-a-resend-sent-nothing.md). After a finished `go-back`, `--resend` sends the keys or fails.
- [1998 A source's failover promoted the import](1998-a-sources-failover-promoted-the-import.md). The import confirms all but the last byte of the stream.
- [1999 A server that was down stayed fenced](1999-a-server-that-was-down-stayed-fenced.md). `import --cancel` and `go-back --from` fail while a server that may be fenced is down.
- [2000 A dead source kept the lanes closed](2000-a-dead-source-kept-the-lanes-closed.md). A second `go-back` reopens the lanes before it looks at the source.
- [2001 One consent replaced two copies](2001-one-consent-replaced-two-copies.md). `import --replace-copy` needs the masters' addresses if several have restarted.
- [2002 A second cut-over skipped the last step](2002-a-second-cut-over-skipped-the-last-step.md). A second `cut-over --unsaved-fence` has the append-only files written anew.

## Testing and measuring

- [015 The simulator](015-the-simulator.md). Simulate the real code from a seed, and plant bugs to test the simulator. *Replaced in part by [117](117-an-oracle-that-asks-no-node.md).*
- [016 Torturing real processes](016-torture.md). Inject faults into real processes through proxies, without root.
- [017 How to measure without flattering ourselves](017-measuring.md). The benchmark checks every answer, and hides no outage.
- [019 The baseline](019-the-baseline.md). Compare speed with one fixed commit, `8b8ce71`.
- [020 Bugs that the fault tests found](020-bugs-found.md). Each bug that the fault tests found, with its test.
- [044 A fuzzer of hostile requests](044-a-fuzzer-of-hostile-requests.md). Fuzz with well-formed requests, and time every turn.
- [085 The benchmark's own queue](085-the-benchmarks-own-queue.md). An open loop sends when a request is due, whatever is in flight.
- [097 Leases beside returns](097-an-adversary-for-leases-with-layers.md). The leases' adversary hurries, and a voter counts only while its pages hold the same place.
- [098 Every short history, on the real code](098-searching-every-short-history.md). Search one small stripe exhaustively, by playing each history from the start.
- [117 An oracle that asks no node](117-an-oracle-that-asks-no-node.md). Judge losses by what the simulator destroyed, and by the maps.
- [118 Tests on a crowded machine](118-tests-on-a-crowded-machine.md). Mend the system or the judging, and lengthen no timeout.
- [120 A guard with no clock](120-a-guard-with-no-clock.md). CI counts a request's instructions, allocations and packets.
- [132 A fair table beside Valkey](132-beside-valkey.md). Compare with asynchronous replicas, and with their timeout tuned as well as at its default.
- [290 A test of the backup's lag that could not fail](290-a-test-of-the-backups-lag-that-could-not-fail.md). The test judges calm by its own probes, and every calm moment counts.
- [305 Tests that passed with their promise broken](305-tests-that-passed-with-their-promise-broken.md). Promises 1 to 4 now name tests that fail under a breach of one line.
- [306 Tests that failed by chance](306-tests-that-failed-by-chance.md). A starved node, an ignored signal, and a planted bug that was caught in other words.
- [307 The recorded check](307-the-recorded-check.md). The promises, judged from outside with no excuses: its faults, and its verdicts.
- [308 Verdicts of the recorded check](308-verdicts-of-the-recorded-check.md). Each run's counts, and each breach with its cause.
- [370 What the fixes cost](370-what-the-fixes-cost.md). CPU, memory and the time to fail over, beside d1f111d.
- [415 An audit that came before the scrub](415-an-audit-that-came-before-the-scrub.md). The simulator took a bit that it had flipped for a torn stripe.
- [465 A review of the changed tests and promises](465-a-review-of-the-changed-tests.md). One check had been loosened without need, and is back.
- [469 Suspicions that were never reproduced](469-suspicions-that-were-never-reproduced.md). What is left of them, and three failures that were seen once.
- [481 A script that never got past a power cut](481-a-script-that-never-got-past-a-power-cut.md). A refusal shows the nodes that accept no connection.
- [511 Lanes between two reports](511-lanes-between-two-reports.md). Torture took them for overhead, so nodes now publish their peak.
- [514 A reply for the request before](514-a-reply-for-the-request-before.md). The tests' client ignored an interrupted read.
- [520 A flip in unused bytes counted as a failure](520-a-flip-in-unused-bytes-counted-as-a-failure.md). The simulator knows which lane a damaged file costs, if any.
- [561 Two copies of a lane were taken for one](561-two-copies-of-a-lane-taken-for-one.md). The simulator's oracle follows each origin.
- [565 A cut before the node had served](565-a-cut-before-the-node-had-served.md). A test failed by chance, and could pass by chance.
- [710 The simulator draws the recommended layouts](710-the-simulator-draws-the-recommended-layouts.md). Most seeds now have a layout that the guide recommends, no seed has k ≤ m, and each planted bug is hunted only in the seeds that can catch it.
- [711 The scripts of forks, after the vote](711-the-scripts-of-forks-after-the-vote.md). Each history that once forked the map is still played, at the nearest allowed code, and must now show that no fork happens.
- [712 The simulator attacks the vote](712-the-simulator-attacks-the-vote.md). Seeds now aim faults at each vote, a fork of the map fails the run, and the oracles have lost their allowances for merges.
- [750 Counts of the default flags](750-counts-of-the-default-flags.md). `cargo xtask counts` takes its nodes' settings from the parser of `stripewell node`, and so pins a read that is verified.
- [753 Torture judges memory from outside the node](753-memory-judged-from-outside.md). Torture also holds each node to a bound that it works out from the controllers' map and its own writes.
- [771 Stock clients in the recorded check](771-stock-clients-in-the-recorded-check.md). The recorded check plays a game through go-redis, ioredis and redis-py, and judges what those libraries return.
- [772 The vote's faults in the recorded check](772-the-vote-in-the-recorded-check.md). Four episodes aim at the vote, and the check finds a fork from outside by putting marks on the map.
- [773 Verdicts of the recorded check, with the vote and stock clients](773-verdicts-with-the-vote-and-stock-clients.md). No episode lost a saved write or forked the map, but on saturated cores stock clients still time out and run increments twice. *Open.*
- [820 A separate review of the tests and promises after the vote](820-a-review-of-the-tests-after-the-vote.md). One test had been deleted without need, and three cases that release 0.1.0 kept are now conditions or limits of the promises. *Open.*
- [833 The seeds that failed after the vote](833-the-seeds-that-failed-after-the-vote.md). Of the seeds that 712 left open, most were faults of the product and are fixed; two more were left for a separate judgement.
- [920 A separate check of handovers and quick failovers](920-a-separate-check-of-handovers-and-quick-failovers.md). A separate check found no lost or wrong key in the stripes, two ways for a client to undo an acknowledged write, and one for an update to outrun a stop; all three are fixed, but a rebuild has become slow on shared cores. *Open.*
- [922 Two seeds judged](922-two-seeds-judged.md). Of the two seeds that 833 blamed on the oracle, one is a narrow fault of the product and is now a known issue, and in the other the oracle asked the impossible.
- [1010 A separate check of queues, moves and reshapes](1010-a-separate-check-of-queues-moves-and-reshapes.md). The recorded check now judges blocked pops, messages, large values, overloads, live imports and changes of the code, and its runs found no lost or stale key, but increments that clients doubled in planned restarts on busy cores, and a reshape that does not end while large values are rewritten. *Open.*
- [1040 A separate check of the second release](1040-a-separate-check-of-the-second-release.md). No run found a lost or stale key, but neither long check passed: torture keeps finding a small node up to 3% over its bound on memory, and clients that time out on starved cores still repeat writes. *Open.*
- [1050 Four failing seeds](1050-four-failing-seeds.md). Of four seeds that failed in a sweep of about 10,000, three were wrong verdicts of the simulator, and one is a known bug by a second way.
- [1095 A user's round of moves, libraries and Kubernetes](1095-a-users-round-of-moves-and-libraries.md). The newest Redis and Valkey move in and back, the 17 uses of libraries that we set out to gain all work, and the container image has still not been built.
- [1110 Tests that starve each other](1110-tests-that-starve-each-other.md). The suite now runs one test for every four cores, because with one a core the tests' clusters gave each other failures that no test had planned.
- [1121 Seeds of the last sweeps](1121-seeds-of-the-last-sweeps.md). The seeds that failed in the last sweeps were faults of the product, and most were in reshapes, whose seeds had been swept least.
- [1173 The page's test failed on the browser's own complaints](1173-the-pages-test-failed-on-the-browsers-own-complaints.md). The test of the controller's page now ignores console lines whose source is a page of the browser itself.
- [1178 Five places where the documents disagreed](1178-five-places-where-the-documents-disagreed.md). Five contradictions between the guides were mistakes of wording, and two of the corrections narrow a sentence of the promises.
- [1179 A property test that failed once in a few hundred runs](1179-a-property-test-that-failed-once-in-a-few-hundred-runs.md). The check of arbitrary input demanded one reply for `EXEC`, though Redis and Stripewell both send more if the transaction subscribes to several channels.
- [1270 Faults at every step of a switch](1270-faults-at-every-step-of-a-switch.md). Seeded tests strike a real source at each request of both switches, and a model of its servers checks who is taken for the master.
- [1370 A test of quick failover passed by chance](1370-a-test-of-quick-failover-passed-by-chance.md). `a_host_of_data_nodes_is_missed_by_their_parities` now has clients keep the leases renewed before the stop, and tries eight moments in place of one.
- [1379 The recorded check at a gateway](1379-the-recorded-check-at-a-gateway.md). The recorded check also plays its game through a gateway, and counts an error in a planned stop as a breach while a host is spare.
- [1410 Two seeds that nobody had read](1410-two-seeds-that-nobody-had-read.md). One failing seed was a pipeline that lost its deadline, and the other is a controller that cannot tell a partition from deaths. *Open.*
- [1459 Unexplained results, tried again](1459-unexplained-results-tried-again.md). A sweep of 22,000 seeds and four experiments on real processes found no lost key and no wrong value, and explain most of the earlier results that might have been one. *Open.*
- [1554 Nine more places where the documents disagreed](1554-nine-more-contradictions.md). Two of nine contradictions between the documents were bugs, six were mistakes of wording, and one is an open bug.
- [1555 Five flaky tests](1555-five-flaky-tests.md). Three of five flaky tests failed again on starved cores, and one of those is mended.
- [1556 Seven tests that had become looser](1556-seven-looser-tests.md). Of seven loosenings since 0.1.0, five are undone, one cost no strictness, and one stays as the price of two designs.
- [1689 A new process held a test's reset back](1689-a-new-process-held-a-tests-reset-back.md). A test now sends its reset by itself, since a close sends none while a starting process shares the socket.
- [1690 Gaps before a subscription is answered](1690-gaps-before-a-subscription-is-answered.md). Every gap that a subscriber saw in twenty recorded episodes was of a message from before its `SUBSCRIBE` was answered.
- [1733 A torture run whose failure is unexplained](1733-a-torture-run-whose-failure-is-unexplained.md). Seed 550137 of torture failed after seven minutes, since a slot that `status` called lost was still served 30 s later.
- [1761 A held-up controller ends a move beside a handover](1761-a-held-up-controller-ends-a-move-beside-a-handover.md). A second script shows the `UNCERTAIN` of a planned restart, by holding the controller up in place of the owner's messages.
- [1762 Four ways for one test to fail](1762-four-ways-for-one-test-to-fail.md). The test of a nearly full cluster beside a paused parity node failed for reasons of its own set-up, and three of four are mended.
- [1763 A verdict on thirty looser tests](1763-a-verdict-on-thirty-looser-tests.md). Of thirty places where a test or a checker became less strict between 0.1.0 and 0.2.0, this says which are strict again, and why the others stay.
- [1930 A seed had lost the setting of events](1930-a-seed-had-lost-the-setting-of-events.md). The simulator waited for an event that its cluster had rightly forgotten to announce, and now turns events on again.
- [1960 The oracle missed a return within one version](1960-the-oracle-missed-a-return-within-one-version.md). Seed 99003702 lost no protection: the layer that it dropped was that of an heir which had provably saved nothing.
- [1967 Torture asked the nodes that it had cut off](1967-torture-asked-the-nodes-that-it-had-cut-off.md). Torture's check of lost slots now takes its routes only from nodes that can hear of the new map.
- [2022 Writes that outlasted a slow rebuild](2022-writes-that-outlasted-a-slow-rebuild.md). The tests of a nearly full cluster beside a returning parity node raced their own writes against a rebuild, and now hold that rebuild once it is half done.
- [2051 A damaged change added a stripe with no slots](2051-a-damaged-change-added-a-stripe-with-no-slots.md). A change of the map that adds a serving stripe, and moves no slot, is now rejected as malformed.

## Runs on separate machines

- [021 What separate machines showed that loopback had not](021-separate-machines.md). 12 machines, and what loopback had hidden. *Replaced in part by [038](038-more-than-one-pod.md) and [052](052-240-machines-and-large-nodes.md).*
- [038 More than one pod, and what a falling throughput means](038-more-than-one-pod.md). 48 and 96 machines: the tunnels limit throughput, for Redis too. *Replaced in part by [052](052-240-machines-and-large-nodes.md).*
- [052 240 machines, and nodes of a real size](052-240-machines-and-large-nodes.md). Kestrel's whole load on 240 machines, with living nodes replaced, and slow rebuilds at 20 GiB.
- [056 Large nodes on separate machines: coming back, and a death](056-large-nodes-on-separate-machines.md). At 20 GiB a node, a pause or a restart heals in seconds.
- [057 Slow nodes and restarts on separate machines](057-slow-nodes-on-separate-machines.md). Restarts and slow nodes at 10 GiB a node, and a needless probation.
- [970 Drills, and 960 nodes on one machine](970-drills-and-960-nodes-on-one-machine.md). Kestrel's layout forms on one machine, and gave no wrong answer in the two runs that finished, but no single run has got through a surge, a death and a rolling restart. *Replaced by [1073](1073-960-nodes-get-through.md).*
- [972 Ten real hosts again](972-ten-real-hosts-again.md). On separate machines a pause or a death keeps keys waiting for under a second, but a rebuild is no gentler than in 0.1.0, and living nodes are still put on probation. *Open.*
- [1073 960 nodes get through a surge, a death and restarts](1073-960-nodes-get-through.md). Kestrel's layout now gets through all three on one machine, and what had stopped the restarts was a storm of handshakes with each restarted node's successor.
- [1074 A surge on ten real servers](1074-ten-servers-at-kestrels-rate.md). Ten servers hold Kestrel's rate through a pause and a death, and serve three times that rate in a surge, but little of the excess is refused, and once it took 17 s to drain. *Open.*
- [1075 Kestrel's layout on 240 machines, again](1075-240-machines-again.md). 960 nodes answered 97% to 99% of Kestrel's load in time, served 8 million a second in a surge, and gave no wrong answer of 1.76 billion, but the highest rate with 99% good was three quarters of Kestrel's. *Open.*

## The code and its documents

- [046 Plain names](046-plain-names.md). Use the field's own words; with a table of old and new names.
- [047 The layout](047-the-layout.md). Divide the crates at the line between sans-IO and real I/O.
- [048 Parts that own their state](048-parts-that-own-their-state.md). Parts own their state, and talk through an outbox.
- [049 Formats with versions that code acts on](049-formats-with-versions.md). Every codec acts on a protocol version, and its bytes are pinned.
- [095 Imports that run one way](095-imports-that-run-one-way.md). A lane carries its schedulers' progress, in types that lie below both; each verb has one meaning.
- [131 Documents for their readers, and a release](131-documents-for-readers.md). A page for each reader, generated or tested wherever it repeats the code; one tree in two packages.
- [770 Every language is linted and type-checked](770-every-language-is-linted.md). `cargo xtask lint` finds Python, JavaScript, Go and Java files by their extensions, and checks them with pinned tools.
- [860 Walls around the lanes](860-walls-around-the-lanes.md). The lanes keep their fields private, and meet the rest of the node only in an admission, their events and a table that is lent to jobs.
- [875 The HTTP server is hyper's](875-hyper.md). `hyper` parses requests and writes responses, inside the same bounds on connections.
- [1552 A long string that had expired before it was written](1552-a-long-string-that-had-expired.md). `RESTORE` was suspected of a panic if its value has expired by its lane's time, but no path that was tried has one.
