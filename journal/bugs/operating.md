# Operating: bugs

<!-- generated -->

- [212 A drain that ended by itself](../212-a-drain-that-ended-by-itself.md). Drains are kept by address until they are cancelled.
- [213 Protected, with three lanes on a host](../213-protected-with-three-lanes-on-a-host.md). Slack counts hosts, and a crowded stripe is degraded.
- [214 `safe-to-stop` said yes with no state directory](../214-safe-to-stop-with-no-directory.md). A node looks for its files as a start would.
- [225 A loss that went beyond its list](../225-a-loss-beyond-its-list.md). The controller gives up only listed lanes, of nodes that are known or said to have stopped.
- [226 A refusal that took effect](../226-a-refusal-that-took-effect.md). A request is not refused while a swap that carries it may land.
- [227 Served keys that were called refused](../227-served-keys-called-refused.md). Slots with an undecodable page are listed apart, and given up only on request.
- [261 A serving node that was called away](../261-a-serving-node-called-away.md). A mark of silence counts only while the detector agrees.
- [325 Drained, with the only copy](../325-drained-with-the-only-copy.md). Kept lanes count before a drain is over.
- [365 Keys called refused on a dead node's word](../365-keys-called-refused-on-a-dead-nodes-word.md). Only a member that is up can witness a closed port.
- [416 An owner that was given up for its stand-in](../416-an-owner-that-was-given-up-for-its-stand-in.md). `accept-loss` spares a place that has a way back.
- [440 No warning for a whole rack](../440-no-warning-for-a-whole-rack.md). `status` tries the loss of the fullest rack too.
- [466 A unit's memory limit was missed](../466-a-units-memory-limit-was-missed.md). `server` reads the limits of all its control groups.
- [470 `protected`, with a lost state directory](../470-protected-with-a-lost-state-directory.md). It is `degraded` until the node is drained.
- [501 Keys called refused on a blamed node](../501-keys-called-refused-on-a-blamed-node.md). It serves until the map has a halt.
- [521 Half the nodes vouched for an old map](../521-half-the-nodes-vouched-for-an-old-map.md). With no store, a status needs over half.
- [523 A node that was back was called unheard](../523-a-node-that-was-back-was-called-unheard.md). `status` says that the map has yet to follow.
- [550 Spares made a majority](../550-spares-made-a-majority.md). With no store, a status counts only the holders that it hears.
- [560 The other side gained nodes](../560-the-other-side-gained-nodes.md). With no store, a status claims nothing once a stripe is split in two that could each rebuild it.
- [563 A dead holder came back on the other side](../563-a-dead-holder-came-back-on-the-other-side.md). With no store, a status reckons with the dead, with layers and with moves.
- [576 A host was asked for that had been added](../576-a-host-was-asked-for-that-had-been-added.md). With no store, a status says nothing of spare hosts.
- [577 A move ended on the other side](../577-a-move-ended-on-the-other-side.md). With no store, a status claims nothing while it misses the target of a move.
- [593 A stripe that was called beyond repair](../593-a-stripe-that-was-called-beyond-repair.md). It only waited for a lane to catch up.
- [596 Keys called refused on the lesser side](../596-keys-called-refused-on-the-lesser-side.md). Under a narrow code, k unheard holders may serve.
- [615 A discarded lane was still awaited](../615-a-discarded-lane-was-still-awaited.md). `status` goes by what the node has kept.
- [628 Keys that were read were called refused](../628-keys-that-were-read-were-called-refused.md). An owner says whether it has a lease while a vote is awaited. *Replaced by [700](../700-a-vote-on-each-version.md).*
- [660 Refused keys were called readable](../660-refused-keys-were-called-readable.md). `status` doubts the owner while a holder is unheard, or its link stalled.
- [665 Keys called refused that dead holders served](../665-keys-called-refused-that-dead-holders-served.md). Those that the map calls dead count towards a lease.
- [1153 A flush reached another cluster than it named](../1153-a-flush-reached-another-cluster-than-it-named.md). `--at` and `--controller` now count as one setting, which the strongest source gives, and a command that destroys says which cluster it is about to change.
- [1156 A scrub vouched for pages that it had skipped](../1156-a-scrub-vouched-for-pages-that-it-had-skipped.md). `scrub` now begins again if any node took its lanes back during the round.
- [1160 accept-loss found no loss when there was no map](../1160-accept-loss-found-no-loss-when-there-was-no-map.md). `accept-loss` now fails while no controller has the map.
- [1161 A restarted controller forgot which loss had been listed](../1161-a-restarted-controller-forgot-which-loss-had-been-listed.md). A controller that has not seen a loss begin now assumes that a shorter list was shown, so a command with no `--list` shows the new list and refuses.
- [1163 An interrupted flush held up every later reshape](../1163-an-interrupted-flush-held-up-every-later-reshape.md). A finished flush or restore whose command has gone now stays in the map beside a reshape, and holds nothing up.
- [1168 A server with a wrong name was given keys](../1168-a-server-with-a-wrong-name-was-given-keys.md). A new node now joins only if the controller can look its name up, and no member that is heard has its address for clients.
- [1169 A server ignored its advertised name for the peers' port](../1169-a-server-ignored-its-advertised-name-for-the-peers-port.md). Peers now dial `--advertise-host` if that name stands for their address, and a node refuses a certificate that lacks what its peers dial.
- [1170 A server's defaults overrode its nodes' settings](../1170-a-servers-defaults-overrode-its-nodes-settings.md). `stripewell server` now reads what its nodes have been given, and passes them a default only where they have nothing.
- [1175 accept-loss gave up the lanes of a node that was running](../1175-accept-loss-gave-up-the-lanes-of-a-node-that-was-running.md). `accept-loss` and `restore --lost` now call each node that the operator says has stopped, and refuse if a new process answers there.
- [1176 Three suspected losses that are still there](../1176-three-suspected-losses-that-are-still-there.md). A tester showed three losses that the journal had suspected: one is an open bug, and no check can prevent the other two.
- [1181 A node's address for its controller led to another cluster](../1181-a-nodes-address-for-its-controller-led-to-another-cluster.md). `flush --at NODE` through a tunnel flushed the cluster on the operator's own machine, because both had a controller at `127.0.0.1:6999`.
- [1185 Confirmations were inherited and variables were ignored](../1185-confirmations-were-inherited-and-variables-were-ignored.md). Three rules of the reference on the sources of settings did not hold.
- [1189 A scrub forgot the damage of a node that restarted](../1189-a-scrub-forgot-the-damage-of-a-node-that-restarted.md). `scrub` said that every page was sound after it had repaired one, if that node restarted before the end.
- [1278 A failed cut-over held its clients](../1278-a-failed-cut-over-held-its-clients.md). A cut-over that fails changes the map while it opens the source, and not afterwards.
- [1279 The way back replaces only what it has seen](../1279-the-way-back-replaces-only-what-it-has-seen.md). A key of the source is replaced only if it is as it was before the node looked for stray writes.
- [1280 A reset of the statistics leaves a trace](../1280-a-reset-of-the-statistics-leaves-a-trace.md). The move runs a command that no application uses, and trusts a server's counts only while they include that call.
- [1281 Going back after the finish closes the cluster](../1281-going-back-after-the-finish-closes-the-cluster.md). `go-back --from` closes a running cluster whose fence it is about to lower, and that cluster keeps its keys.
- [1283 An import broke Valkey's resharding](../1283-an-import-broke-valkeys-resharding.md). An import passes over `CLUSTER SETSLOT`, and both switches refuse while a slot of the source is half moved.
- [1284 A stamp that expiry does not change](../1284-a-stamp-that-expiry-does-not-change.md). A key whose value has changed under its stamp is tried again by the master's count of writes.
- [1285 The dry run missed a source with no EVAL](../1285-the-dry-run-missed-a-source-with-no-eval.md). `import` refuses a source that cannot run scripts, before it copies anything.
- [1286 A restored cluster served beside its source](../1286-a-restored-cluster-served-beside-its-source.md). `go-back --from` also closes a cluster that has a node at an address which the fence names.
- [1418 A drain took the room for rebuilds](../1418-a-drain-took-the-room-for-rebuilds.md). A drain is refused if the lanes would then take over 95% of the room of all but two of the other hosts.
- [1450 No lanes are given up unlisted](../1450-no-lanes-are-given-up-unlisted.md). If its controller knows of no list, `accept-loss --yes` or `restore --lost` now shows one and changes nothing.
- [1455 Silence in a standstill is only a doubt](../1455-silence-in-a-standstill-is-only-a-doubt.md). A controller with no quorum now lists a silent owner's slots as doubtful, and not as refused, if enough holders for a lease are silent with it. *Open.*
- [1721 A drain asks the nodes' own rule](../1721-a-drain-asks-the-nodes-own-rule.md). The limit on writes has moved to a crate of its own, and a controller runs it on the map that a drain would make.
- [1732 A new controller accepted any drain](../1732-a-new-controller-accepted-any-drain.md). A drain waits until every working node has told the controller what it holds.
- [1800 A dry run of import cancel was a real one](../1800-a-dry-run-of-import-cancel-was-a-real-one.md). `import --cancel --dry-run` deleted every key, since the parser waives a required flag when another conflicts with it.
- [1801 A power cut on the way back left no way out](../1801-a-power-cut-on-the-way-back-left-no-way-out.md). With half of the votes lost after a cut-over, every command refused and named another that refused too.
- [1802 Lanes that were given up were sent to the source](../1802-lanes-that-were-given-up-were-sent-to-the-source.md). After an interrupted `go-back` and `accept-loss`, the advised `go-back --resend` deleted every key of the source.
- [1803 A stopped import took any rerun for consent](../1803-a-stopped-import-took-any-rerun-for-consent.md). If an import had stopped at a command, a plain `import` replaced its copy by a master that had restarted empty.
- [1812 Four leads in the chart](../1812-four-leads-in-the-chart.md). The chart's alerts never saw a process that was down, and a rolling switch to TLS would have stalled with keys out.
- [1962 A drain missed the lanes of a dead node](../1962-a-drain-missed-the-lanes-of-a-dead-node.md). The check of a drain now counts every place of every stripe, and applies to a node that is away too.
- [1996 A resend overwrote a reopened source](../1996-a-resend-overwrote-a-reopened-source.md). `go-back --resend` overwrites a master only if its shard is known to have stayed closed, or `--overwrite` names it.
- [1997 A resend sent nothing](../1997-a-resend-sent-nothing.md). After a finished `go-back`, `--resend` sends the keys or fails.
- [1998 A source's failover promoted the import](../1998-a-sources-failover-promoted-the-import.md). The import confirms all but the last byte of the stream.
- [1999 A server that was down stayed fenced](../1999-a-server-that-was-down-stayed-fenced.md). `import --cancel` and `go-back --from` fail while a server that may be fenced is down.
- [2000 A dead source kept the lanes closed](../2000-a-dead-source-kept-the-lanes-closed.md). A second `go-back` reopens the lanes before it looks at the source.
- [2001 One consent replaced two copies](../2001-one-consent-replaced-two-copies.md). `import --replace-copy` needs the masters' addresses if several have restarted.
- [2002 A second cut-over skipped the last step](../2002-a-second-cut-over-skipped-the-last-step.md). A second `cut-over --unsaved-fence` has the append-only files written anew.
- [3300 Updates beside pods that are not ready](../3300-updates-beside-unready-pods.md). The chart refuses an upgrade that restarts the servers while any of them is not ready.
- [3552 A cut-over waits for the hangup](../3552-a-cut-over-waits-for-the-hangup.md). `cut-over` returns only once the import has stopped following the source's masters.
- [4307 The status took recordings for a catch-up](../4307-status-took-recordings-for-a-catch-up.md). Only a living node with the lowest layer of a place counts as catching up.
- [4518 Settings that were taken in silence](../4518-settings-that-were-taken-in-silence.md). A command refuses its own setting under another command's table, and `true` or `false` for a setting that is no switch.
