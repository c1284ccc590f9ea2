# Memory: bugs

<!-- generated -->

- [249 A full lane stopped expiring](../249-a-full-lane-stopped-expiring.md). Maintenance never waits for room.
- [255 A lane's limit follows from its slots](../255-a-lanes-limit-follows-its-slots.md). Lanes with two slots refused writes at 5 TB.
- [256 Inventories in hashes](../256-inventories-in-hashes.md). Ids and counts took 2.2x, and were counted wrongly.
- [257 Dead data goes in time](../257-dead-data-goes-in-time.md). Expiry, compaction and rebuilds now hurry by the bytes that are dead.
- [258 TLS clients within the bound](../258-tls-clients-within-the-bound.md). Their unread replies lay outside the ledger.
- [259 Large writes take turns](../259-large-writes-take-turns.md). Many owners took their parity nodes beyond the bound.
- [296 What TLS held for peers, outside the ledger](../296-what-tls-held-for-peers.md). Only four long writes may be unsent at once.
- [335 A sample of the oldest keys](../335-a-sample-of-the-oldest-keys.md). A rebuild's expiry is judged by keys from all over the lane.
- [450 Collections that stayed trees](../450-collections-that-stayed-trees.md). What has shrunk is packed again, and one field's expiry costs the others nothing.
- [451 Bulky keys](../451-bulky-keys.md). A few huge keys that expire or are deleted go in time, also in a rebuild.
- [452 Millions of keys that expire at once](../452-millions-of-keys-that-expire-at-once.md). Open: what each costs, and why no schedule makes 20 s hold. *Open.*
- [453 Two sizes that were misjudged](../453-two-sizes-that-were-misjudged.md). `estimate` missed the expiries of fields, and a short score counted as 8 B.
- [491 One dead key hurried a rebuild](../491-one-dead-key-hurried-a-rebuild.md). Bulky keys count once a hundredth of the lane is due.
- [510 Training took a quarter of the bound](../510-training-took-a-quarter-of-the-bound.md). The trainer of dictionaries has fewer buckets.
- [512 Dropped lanes took the parities' share](../512-dropped-lanes-took-the-parities-share.md). They count against no limit on growth, but only against the node's memory.
- [590 A lane costs more than its pages](../590-a-lane-costs-more-than-its-pages.md). Lanes cost less and are charged to `--memory`. Open: over 700 can take a node past its bound. *Open.*
- [1211 A full queue is drained in smaller batches](../1211-a-full-queue-is-drained-in-smaller-batches.md). `XREADGROUP` returns as many entries as its lane has room to make pending. A lane with no room at all still refuses it.
- [1212 A removal keeps a set packed](../1212-a-removal-keeps-a-set-packed.md). Removing members never turns a packed collection into trees.
- [1405 A reshape passes dictionaries on](../1405-a-reshape-passes-dictionaries-on.md). A source lane sends its dictionary ahead of its keys, so that targets compress what they are sent.
- [1412 A fault maps a whole folio](../1412-a-fault-maps-a-whole-folio.md). A node divides its program's mapping into pieces of 16 KiB, since Linux mapped up to 2 MiB of unused code at each fault.
- [1416 Room for whole lanes](../1416-room-for-whole-lanes.md). A pod with few lanes for each node keeps one lane's room free on every node.
- [1551 A large value counted twice](../1551-a-large-value-counted-twice.md). A value that is being stored counts once among the clients' buffers, so a small node takes the strings that its limits state.
- [1720 Drained nodes counted as room](../1720-drained-nodes-counted-as-room.md). A node stops counting towards its pod's limit on writes as soon as it is drained.
- [1722 A small host counts once the data fits](../1722-a-small-host-counts-once-the-data-fits.md). The map records the smallest host that each pod's limit allows for, so a pod with small spare hosts repairs two deaths, and yet no join makes it full.
- [1723 A node with few lanes refused large keys](../1723-a-node-with-few-lanes-refused-large-keys.md). A node's limits on all its lanes, and on all its parities, now leave room for a large key however few lanes it has.
- [1724 Expiries wait for compaction](../1724-expiries-wait-for-compaction.md). An overdrawn lane is compacted at once, and a new expiry waits up to a second for the room that this gives back.
- [1725 Sets of tiny names](../1725-sets-of-tiny-names.md). Keeping sets of tiny names as trees brought decimal ids under the promise, but broke transactions and enlarged other sets, and was undone. *Open.*
- [1726 A few large keys in each lane](../1726-a-few-large-keys-in-each-lane.md). Hashes of a megabyte keep the promise on memory only with fewer stripes, and no default gives both that and eightfold growth. *Open.*
- [1727 Memory after growth and a reshape](../1727-memory-after-growth-and-a-reshape.md). A reshape leaves each node about 3 MiB of heap and code, so a cluster of the assured size takes 1.50x afterwards, and only very small nodes pass 1.7x. *Open.*
- [1730 A pipeline of expiries waited in every lane](../1730-a-pipeline-of-expiries-waited-in-every-lane.md). Once an expiry has waited for room in vain, its whole node refuses such expiries at once.
- [1731 A cancelled drain left a small host uncounted](../1731-a-cancelled-drain-left-a-small-host-uncounted.md). When a drain is cancelled, its host counts towards the limit again if the data fits at all.
- [1764 A small node cannot restore 16 MiB](../1764-a-small-node-cannot-restore-16-mib.md). To keep 0.2.0's word that every node restores 16 MiB would break the bound on memory, so the narrower limit is a known issue.
- [1852 A request with no buffer is refused](../1852-a-request-with-no-buffer-is-refused.md). A long request that does not fit among the clients' buffers gets `OOM`, and its connection stays open.
- [1963 A partly drained host stopped being a spare](../1963-a-partly-drained-host-stopped-being-a-spare.md). What stays of a drained host now counts towards the limit if the pod is then at most 90% full, and a cancelled drain counts only its own host. *Open.*
- [1964 A sealed layer is charged for its pages](../1964-a-sealed-layer-is-charged-for-its-pages.md). A layer that a broken return has left behind now takes only the room that its file has, so a node in a crash loop no longer fills its only spare. *Open.*
- [1966 A smaller replacement made a pod full](../1966-a-smaller-replacement-made-a-pod-full.md). A newcomer with less memory than a dead node now replaces only as much as it has, if the data needs the rest.
- [1969 A drained node replaced a dead one](../1969-a-drained-node-replaced-a-dead-one.md). A node that joins at a drained address no longer counts as a dead node's replacement, but a smaller server can still lower the limit at once in two ways. *Open.*
- [2021 A lane holds both strings](../2021-a-lane-holds-both-strings.md). Letting a long string's draft pass the limit on one lane ended the refusals of overwrites, but refused other clients' short writes instead, and was undone. *Open.*
- [2024 Nodes of 130 MB at 4+2](../2024-nodes-of-130-mb-at-four-plus-two.md). Such nodes pass 1.7x even with no holes, because the promise leaves 19 MiB for a process that takes 19 to 22. *Open.*
- [2025 What is left for a few large keys](../2025-what-is-left-for-a-few-large-keys.md). Merging stripes does not bring hashes of a megabyte under 1.7x in a small cluster, and the two cures that would both need a new kind of move. *Open.*
- [2050 A node was filled before it gave its program back](../2050-a-node-was-filled-before-it-gave-its-program-back.md). A node now gives back the pages that only its start needed in the turn in which it gets its first map.
- [3551 Logs near a node's memory](../3551-logs-near-a-nodes-memory.md). Logs now give their spare room up near `--memory`, and a large log after one quiet tick. Open: bursts on a starved machine can still take a full node past it. *Open.*
- [4120 Receipts passed twice their budget](../4120-receipts-passed-twice-their-budget.md). Lanes that filled one after another took a whole, a half, a third and so on.
- [4126 Receipts took a small node past its ratio](../4126-receipts-took-a-small-node-past-its-ratio.md). Every node could keep 12 MiB of receipts, and the least size from which 1.7x is assured had no room for that.
- [4214 A long script could not delete fields in a full cluster](../4214-deleting-fields-in-a-full-cluster.md). **Found by** scripts8-11. One `HDEL` in each of 3,000 hashes of 2 KB got `OOM`.
- [4215 A lane counted its raw bytes in 32 bits](../4215-raw-bytes-beyond-four-gib.md). **Found by** core9-2. Sets of similar members take far less than their bytes, so a lane of 280 MiB had over 4 GiB of them. Requests for its other keys then panicked for good.
- [4216 Any program could start the eviction of sessions](../4216-no-policy-without-prefixes.md). **Found by** the review of seams. `CONFIG SET maxmemory-policy volatile-lru`, which libraries send unasked, covered every key that has an expiry.
- [4217 LRU evicted the newest keys of a hash tag](../4217-lru-evicted-the-newest-keys.md). **Found by** studio8-3. A burst of 20,000 keys under one tag lost 6,300 to 9,400 of them, while 210,000 idle keys stayed.
- [4218 A full cache left no room for a rebuild](../4218-a-full-cache-left-no-room-to-rebuild.md). **Found by** studio8-5. Two of ten hosts died and were rebuilt, and then two more. The cluster stayed degraded, though nearly all its keys could have been evicted.
- [4219 A restore evicted keys that fitted](../4219-a-restore-evicted-keys-that-fitted.md). **Found by** operator8-9. `restore --lost` into a full cache evicted a seventh of all keys, with no client writing.
- [4220 A journal with no room](../4220-a-journal-with-no-room.md). **Found by** k79, in one seed of 1,700. A full cluster refused every write to a long script's slot. That seed no longer replays, so the simulator's script below stands for it.
- [5150 A cache was emptied for room that it could not make](../5150-a-cache-was-emptied-for-nothing.md). **Found by** forks9-2, as new with [4218](../4218-a-full-cache-left-no-room-to-rebuild.md). Eight hosts at 3+2 lost two. Every page was evicted, and each new one within 3 s.
- [5151 A second lost host got no time to be replaced](../5151-a-second-loss-got-no-patience.md). **Found by** forks9-3. Once one host was lost for good, a second that came back after 8 s cost an eighth of the cache.
- [5152 A script's snapshot stopped the eviction that it waited for](../5152-a-snapshot-stopped-the-eviction.md). **Found by** forks9-1. In a full cache, beside heavy writes in another slot of its lane, a long script got `OOM` at every send.
- [5154 A shared read left its charge behind](../5154-a-shared-read-left-its-charge.md). **Found by** fronts8-7. 400 clients read one value of 500 KB in turn, and a gateway with `--buffers 64MiB` closed 269 of them.
- [5155 A gateway did not charge for the parts of its requests](../5155-parts-were-not-charged.md). **Found by** fronts8-8. 300 `MGET`s of 5,000 slots took a gateway with `--buffers 64MiB` to over 500 MiB.
- [5156 A gateway's idle clients kept their buffers](../5156-idle-clients-kept-buffers.md). **Found by** fronts8-13. 6,000 clients that had each run one watched transaction took 275 MiB, of which 46 were counted.
- [5157 A crowd of `CLIENT LIST`s bloated a gateway](../5157-lists-of-clients-bloated-a-gateway.md). **Found by** rights8-7. With 1,000 of them at once among 5,000 clients, a gateway with `--buffers 64MiB` grew by 330 MiB.
- [5160 Stand-ins' caches took a full node's last slack](../5160-caches-took-a-full-nodes-last-slack.md). **Found by** `the_keys_of_a_dead_node_are_read_though_no_node_has_room_for_their_lanes`, which is k144. In one run of the suite, a node and its files took 98,464 KiB of their 98,304.
