# The journal

One entry for each key decision: the problem, the options with their numbers, the choice, and the wrong guesses. An entry describes the code of its day, and this index
marks those that a later entry has replaced. [The design](../docs/design.md) describes the present code. Entries before 046 use [older names](046-plain-names.md#reading-older-entries),
and those before 092 say that a node is *evicted* where we now say *replaced*.

## Start with these

**The stripe**

- [001 The main job and the target](001-main-job-and-target.md)
- [002 Code the keys and the index too](002-code-the-index-too.md)
- [003 Takeover and decode](003-takeover-and-decode.md)
- [018 Where the built protocol departs from the modelled one](018-where-the-built-protocol-departs.md)
- [045 Leases from the stripe](045-leases-from-the-stripe.md)
- [061 Leases from the parities, and a hole that they uncovered](061-leases-from-the-parities.md)
- [086 A cold key in one round trip](086-a-cold-key-in-one-round-trip.md)
- [093 Layers](093-layers.md)
- [098 Every short history, on the real code](098-searching-every-short-history.md)

**Memory**

- [006 A heap that reads backwards](006-a-heap-that-reads-backwards.md)
- [007 The index, and finding what has expired](007-index-and-expiry.md)
- [025 The last tenth of memory](025-the-last-tenth-of-memory.md)
- [109 One ledger](109-one-ledger.md)
- [071 One tree for three types](071-one-tree-for-three-types.md)
- [078 A fast codec for records](078-a-fast-codec-for-records.md)
- [079 Dictionaries in the lane](079-dictionaries-in-the-lane.md)
- [055 Lanes that outlive their process](055-lanes-in-files.md)

**Speed**

- [024 What a write costs](024-what-a-write-costs.md)
- [050 Where the CPU goes, and what would win it back](050-where-the-cpu-goes.md)
- [060 A delta that is written once](060-a-delta-written-once.md)
- [022 epoll against io_uring](022-epoll-against-io-uring.md)
- [850 A transaction on copies](850-a-transaction-on-copies.md)
- [873 I/O threads](873-io-threads.md)
- [950 A read with no transaction](950-a-read-with-no-transaction.md)
- [091 Profile-guided releases](091-profile-guided-releases.md)

**Failures and rebuilds**

- [011 A detector that is quick on proof and slow on doubt](011-the-detector.md)
- [880 Roll calls](880-roll-calls.md)
- [082 Slow nodes: who is slow, and when to leave it alone](082-slow-nodes.md)
- [840 A planned stop hands its lanes over](840-a-planned-stop-hands-its-lanes-over.md)
- [834 A lost zone](834-a-lost-zone.md)
- [1605 Why a zone that was away cannot help](1605-two-zones-that-write-cannot-outlast-one.md)
- [087 What a rebuild costs](087-what-a-rebuild-costs.md)
- [136 One window of background pages, steered by delay](136-one-window-steered-by-delay.md)
- [1403 A floor under every rebuild](1403-a-floor-under-every-rebuild.md)

**The map**

- [004 Leases, the control plane and placement](004-control-plane-and-placement.md)
- [010 Placement: lightest first, ties by lot](010-placement.md)
- [038 More than one pod, and what a falling throughput means](038-more-than-one-pod.md)
- [700 A vote on each version of the map](700-a-vote-on-each-version.md)
- [701 One vote for each place](701-one-vote-for-each-place.md)
- [980 Another code or number of stripes, by copying keys](980-reshape.md)

**Clients**

- [005 Speak Redis Cluster](005-stock-clients.md)
- [008 Commands as transactions that may run twice](008-commands-as-transactions.md)
- [039 An interpreter for hostile scripts](039-an-interpreter-for-hostile-scripts.md)
- [030 Overload without a cascade](030-overload-without-a-cascade.md)
- [1002 Large values in slices](1002-large-values-in-slices.md)
- [1361 No node can tell a repeat from a new write](1361-no-node-can-tell-a-repeat-from-a-new-write.md)
- [900 Homes keep lists, and carry no messages](900-homes-keep-lists-and-carry-no-messages.md)
- [1005 A gateway](1005-a-gateway.md)

**Backups and moving in**

- [065 A backup with no fork: checkpoints, and a log for each node](065-a-log-for-each-node.md)
- [067 A restore is a job in the map](067-restoring-through-the-map.md)
- [891 A live import as a client of the lanes](891-a-live-import-as-a-client-of-the-lanes.md)

**Formats and tests**

- [049 Formats with versions that code acts on](049-formats-with-versions.md)
- [741 Everything stored has a version](741-everything-stored-has-a-version.md)
- [015 The simulator](015-the-simulator.md)
- [016 Torturing real processes](016-torture.md)
- [307 The recorded check](307-the-recorded-check.md)
- [117 An oracle that asks no node](117-an-oracle-that-asks-no-node.md)
- [1075 Kestrel's layout on 240 machines, again](1075-240-machines-again.md)

## Goals and figures

- [results/](results) has every run of `cargo xtask measure`, with its goals, baselines and misses.
- [records/](records) has the goals and misses as they stood before the first release: [memory and speed](records/performance.md), [scale](records/scale.md) and [operating](records/operating.md).
- [studies/](studies) has the models that the first entries cite, and the scripts for separate machines.

## Writing an entry

Begin with the number and title, a line like the second below, and one sentence for the index. Then run `cargo xtask journal`, which writes the subjects' pages.
The state is `current`, or `open` while the problem stands. `Replaces` is optional. An entry that traces one bug has `Kind: bug.` after its subject. The kinds of the entries before 2060 are model-labelled, from their titles.

```
# 712 A title in plain words

Subject: map. State: current. Replaces: 207, 522.

What was decided.
```

## Every entry, by subject

<!-- generated -->

|subject|decisions|bugs|
|---|---|---|
|The idea, and the stripe's protocol|[13](subjects/protocol.md)|[20](bugs/protocol.md)|
|Nodes that fail, pause and come back|[44](subjects/failures.md)|[52](bugs/failures.md)|
|State directories|[3](subjects/files.md)|[24](bugs/files.md)|
|Rebuilding|[30](subjects/rebuilding.md)|[16](bugs/rebuilding.md)|
|The map and placement|[43](subjects/map.md)|[41](bugs/map.md)|
|Memory|[28](subjects/memory.md)|[59](bugs/memory.md)|
|Speed|[56](subjects/speed.md)|[2](bugs/speed.md)|
|Overload|[21](subjects/overload.md)|[18](bugs/overload.md)|
|Commands and clients|[83](subjects/clients.md)|[304](bugs/clients.md)|
|Credentials and hostile input|[8](subjects/security.md)|[23](bugs/security.md)|
|Backups, and moving in|[23](subjects/backups.md)|[106](bugs/backups.md)|
|Stored formats and upgrades|[4](subjects/formats.md)|[10](bugs/formats.md)|
|Operating|[12](subjects/operating.md)|[70](bugs/operating.md)|
|Testing and measuring|[50](subjects/testing.md)|[40](bugs/testing.md)|
|Runs on separate machines|[20](subjects/machines.md)||
|The code and its documents|[10](subjects/code.md)|[1](bugs/code.md)|
