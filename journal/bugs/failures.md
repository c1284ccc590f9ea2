# Nodes that fail, pause and come back: bugs

<!-- generated -->

- [201 A long pause counted as a failure](../201-a-long-pause-counted-as-a-failure.md). Witnesses keep what cannot be saved, and no timer drops a layer.
- [203 A refused connection was taken as proof of death](../203-a-refusal-was-taken-for-a-death.md). It hastens a replacement, and drops no layer.
- [208 A damaged page did not call back the layer that would repair it](../208-a-damaged-page-called-no-layer-back.md). A stripe is short if one page is.
- [220 A node that went back to a snapshot gave old values](../220-a-node-that-went-back-to-a-snapshot.md). A peer or a controller that has heard a later state makes it give up its lanes.
- [239 A slow controller that never decided](../239-a-controller-that-stalls.md). A stall is left out of each wait, and restarts none.
- [240 Links that never reconnected on a slow path](../240-links-on-a-slow-path.md). A dial ends by itself, and the old connection serves until the new one is open.
- [241 Two racks that replaced each other for ever](../241-two-racks-that-took-turns.md). A stall keeps a node away whoever hears its other end.
- [242 Nodes that only the controller could not hear](../242-nodes-heard-through-their-peers.md). Peers relay their reports, and pass them the map.
- [243 Hosts that were cut off together in a congestion](../243-hosts-cut-off-in-a-congestion.md). They are not each other's excuse, and `status` tells of long stalls.
- [245 Blame that halted healthy stripes](../245-blame-that-halted-stripes.md). Blame newcomers first, and as few hosts as will do.
- [270 A refusal was never checked again](../270-a-refusal-was-never-checked-again.md). An idle link that was refused is dialled again.
- [297 A link that was begun again, taken for proof of a snapshot](../297-a-link-begun-again.md). A peer that the map has dropped gets no second link.
- [326 Two controllers that took turns](../326-two-controllers-that-took-turns.md). A death that another controller has refuted is not declared again.
- [331 A snapshot that a controller could have told, and did not](../331-a-snapshot-that-went-unnoticed.md). Only a controller that was listening confirms, and the map is a proof too.
- [350 A predecessor that was taken for a successor](../350-a-predecessor-taken-for-a-successor.md). With no record of its earlier ids, a node takes no map for proof of a snapshot.
- [410 A stand-in that was promoted after its end](../410-a-stand-in-that-was-promoted-after-its-end.md). Its lane, which nobody had, kept the owner from coming back.
- [411 An heir that keeps crashing](../411-an-heir-that-keeps-crashing.md). Its layers are harmless, unless they fill the only spare. *Replaced by [781](../781-an-heir-goes-on-with-its-lane.md).*
- [412 A probation with nothing to compare](../412-a-probation-with-nothing-to-compare.md). A node with one peer calls none slow.
- [414 Layers that kept idle hosts from a narrow stripe](../414-layers-that-kept-idle-hosts-from-a-narrow-stripe.md). Those of ended processes give way.
- [442 A node that stalls most of the time](../442-a-node-that-stalls-most-of-the-time.md). It is never blamed, but it is found slow.
- [485 A controller that deferred for ever](../485-a-controller-that-deferred-for-ever.md). One that cannot call the roll stops waiting after 30 s. *Replaced by [700](../700-a-vote-on-each-version.md).*
- [486 A cut that congestion excused](../486-a-cut-that-congestion-excused.md). A stall that is older than the congestion still keeps a node out.
- [500 Living layers above an ended one](../500-living-layers-above-an-ended-one.md). They give way too, in a stripe with no quorum.
- [502 A halt that waited for a silent node](../502-a-halt-that-waited-for-a-silent-node.md). A link to it keeps no other node out.
- [629 A place went back to an ended process](../629-a-place-went-back-to-an-ended-process.md). Open: a narrow stripe can have two places on a host. *Open.*
- [655 A snapshot that passed for a merge](../655-a-snapshot-that-passed-for-a-merge.md). An owner aligns with a parity only if it knows of every saved write. *Replaced by [700](../700-a-vote-on-each-version.md).*
- [666 A far node was never admitted](../666-a-far-node-was-never-admitted.md). The read need only follow its first call.
- [1062 Two findings of the ten hosts](../1062-two-findings-of-the-ten-hosts.md). An heir took its new clients for a surge, and a pause tipped a noisy node into probation; both causes are read from the logs and the code, and shown only in models.
- [1076 A node that was set back filled new parities](../1076-a-snapshot-that-filled-new-parities.md). While a node waits to learn whether it has been set back to a snapshot, it now helps no new holder to become whole.
- [1218 A damaged tree is never followed](../1218-a-damaged-tree-is-never-followed.md). A damaged collection is dropped without a look at its nodes, since its references may lead to other keys' bytes.
- [1360 A starved host raised its own bar](../1360-a-starved-host-raised-its-own-bar.md). The roll calls of a host that keeps stopping are timed by the usual wait of its first stop, since each stop lengthens that wait. *Replaced by [2600](../2600-one-rule-for-slow-hosts.md).*
- [1456 A zone with one host stopped repairs](../1456-a-zone-with-one-host-stopped-repairs.md). With `lost-rack rebuild`, a zone now counts for as many lanes as it has living hosts, up to m, where one host used to count for m.
- [1760 A burst ended a slow node's time as a suspect](../1760-a-burst-ended-a-slow-nodes-time-as-a-suspect.md). A slow node in a noisy pod is now named even if bursts of traffic keep making it busy for a moment.
- [2851 A storm of detours](../2851-a-storm-of-detours.md). Searches for relays kept a full network full for ever, and now give way to any sign of a queue.
- [3101 A sick relay](../3101-a-sick-relay.md). A late answer through a relay is held against the peer only if the relay itself is prompt, and links leave a relay that is put on probation.
- [3600 The seeds beside sick hosts](../3600-the-seeds-beside-sick-hosts.md). Seeds that failed beside a sick host had seven causes. Four were bugs and are mended, and three remain as known issues, of which the check now excuses two.
- [3601 A roll call as the network fills](../3601-a-roll-call-as-the-network-fills.md). A pod whose hosts are all stalling no longer gives a host's keys away after a roll call.
- [3602 A link that had only timed a stall](../3602-a-link-that-had-only-timed-a-stall.md). A link searches for a relay before it is reported as stalled, whatever it has lately taken for its usual wait.
- [4125 A gateway waited for ever on a frozen node](../4125-a-gateway-waited-for-ever-on-a-frozen-node.md). A gateway gave a silent link up only once the map had dropped its node, and with no controller the map stands still.
- [4301 Any n hosts take at most n places](../4301-n-hosts-take-n-places.md). No version of the map may add an heir or a recorder if some n hosts would then take more than n places of the stripe with them.
- [4302 A bad plan ends no controller](../4302-a-bad-plan-ends-no-controller.md). A controller drops a plan that breaks a rule of the map, and plans again without the stripes at fault.
- [4304 A slow recorder is better than none](../4304-a-slow-recorder-is-better-than-none.md). Slow and draining nodes record as a last resort, by the same search that finds heirs.
- [4305 A damaged recorder costs one place](../4305-one-source-for-each-host.md). A return takes at most one place's pages from each host.
- [4306 Recorders go on after a hiccup](../4306-recorders-go-on.md). Two recorders that are back go on with their last recording, so a pause or a restart adds no layer.
- [4951 A death in a busy pod took ten seconds to notice](../4951-a-death-in-a-busy-pod.md). **Found by** the runs on real servers (k89: [3200](../3200-one-pod-beside-valkey.md), [3651](../3651-a-pod-of-24-servers.md), and 240 servers, whose pods were congested for 98% of the traffic).
- [4952 A burst passed for a hot host](../4952-a-burst-passed-for-a-hot-host.md). **Found by** the run on 240 servers. With even keys, 16 hosts were said to carry "far more than their share", and the log has room for one in 20 s. Such a host is waited for longer, and is never called slow.
- [4955 A canvass halted stripes](../4955-a-canvass-halted-stripes.md). **Found by** zones10-1, as new with [4951](../4951-a-death-in-a-busy-pod.md). In a congested pod of 12, three living hosts lost 70% of their packets for 7 s. All three were called silent, and 11 or 12 stripes halted. Three that were paused together halted 9.
- [5000 A recording is copied again](../5000-a-recording-is-copied-again.md). When a recorder has been away for 3 s, what it had recorded is copied from its twin to another node. *Open.*
- [5001 Wide recordings](../5001-wide-recordings.md). A recording that keeps an heir off the only free host gets copies on m+1 hosts, and the heir is then chosen.
- [5002 An exposed map of 0.4.0 is mended](../5002-an-exposed-map-is-mended.md). A lane that shares a host with too many recordings is moved, even while its stripe has a stand-in.
- [5010 A recording is wide by its hosts](../5010-wide-goes-by-hosts.md). The planner counts a recording's hosts, as the map's rule does, and not its copies.
- [5011 An original outlasts its twin's copies](../5011-originals-outlast-copies.md). The two oldest copies of a recording stay in the map for as long as their pages may exist.
