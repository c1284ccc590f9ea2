# Rebuilding: decisions

<!-- generated -->

- [026 Pacing a rebuild, and the width of a pod](../026-pacing-a-rebuild.md). Pace a rebuild at its senders, and give a pod 24 hosts. *Replaced in part by [035](../035-windows-that-follow-the-path.md).*
- [034 What is left of an outage: the lease and the queue](../034-what-is-left-of-an-outage.md). Run waiting requests dry and read ahead, so that a cold lane's decodes overlap. *Replaced in part by [045](../045-leases-from-the-stripe.md).*
- [035 Windows that follow the path, and who goes first](../035-windows-that-follow-the-path.md). Size a rebuild's windows by what the path delivers, and repair stripes with no slack first. *Replaced in part by [136](../136-one-window-steered-by-delay.md).*
- [087 What a rebuild costs](../087-what-a-rebuild-costs.md). Larger batches and fewer copies take a rebuild's CPU to 0.6 of what it was.
- [088 An empty node in a rebuild](../088-an-empty-node-in-a-rebuild.md). A node that joins in mid-rebuild takes parities that are still waiting. *Replaced by [093](../093-layers.md).*
- [094 What layers cost](../094-what-layers-cost.md). Four lanes share a node's window of spans. Fills against folds, and the time to heal a pause or a restart.
- [126 Heirs, and the order of a fill](../126-heirs-and-fills.md). A lost host's lanes go to the nodes with the fewest to rebuild, and a new host gets its data lanes first.
- [129 The first second of a failover](../129-the-first-second.md). Four changes to cold keys were tried, and none was kept. *Replaced by [139](../139-what-a-cold-key-fetches.md).*
- [133 Failures at real size, and a run on 240 machines that collapsed](../133-real-size-and-240-machines.md). Ten hosts of 16 GiB miss most goals, and the guide's layout is still unproven on 240.
- [134 Each link's share of the room for background pages](../134-shares-of-the-room-for-pages.md). Equal shares stay, since larger ones rebuilt no sooner.
- [136 One window of background pages, steered by delay](../136-one-window-steered-by-delay.md). The node that asks for pages paces them by the delay of its pings, so nodes share a link with no message.
- [139 What a cold key fetches](../139-what-a-cold-key-fetches.md). No read-ahead in the stripe, and no wait for a hole or for expired keys.
- [140 A rebuild's CPU beside its floor](../140-a-rebuild-beside-its-floor.md). The benchmark measures the floor too; larger writes through TLS.
- [141 Why a return keeps keys out](../141-why-a-return-keeps-keys-out.md). The wait is the time to fetch the changed pages; nothing was changed.
- [881 A window below one span](../881-a-window-below-one-span.md). A node whose window is under one span rests between spans, which cuts read p99 in a rebuild on full links to about a third, with no later protection. *Replaced by [960](../960-a-span-is-its-own-probe.md).*
- [913 A shorter rest for a busy host](../913-a-shorter-rest-for-a-busy-host.md). A paced rebuild rests for 6 ms at most, and not 40, since waits for a core held it at its floor; it is still slower on shared cores than before pacing. *Replaced by [960](../960-a-span-is-its-own-probe.md).*
- [960 A span is its own probe](../960-a-span-is-its-own-probe.md). A node that needs only one span in flight sets its rate by the time that its own spans take, which cuts what a silent host costs to about a third, and brings protection back 10% to 30% later.
- [1060 A rebuild on shared cores](../1060-a-rebuild-on-shared-cores.md). A node that waits for cores takes no rests, and one whose cuts bring no relief starts again at full speed, so a crowded machine is protected about as soon as under 0.1.0. *Open.*
- [1403 A floor under every rebuild](../1403-a-floor-under-every-rebuild.md). A node checks by experiment that its rests are needed, and a repair yields to clients only down to the rate that ends it in five minutes. *Replaced by [4801](../4801-a-share-of-every-path.md) and [4801](../4801-a-share-of-every-path.md).*
- [1729 What quicker rebuilds cost clients](../1729-what-quicker-rebuilds-cost-clients.md). A rebuild under load now takes under half as long as in 0.2.0, and in two runs of three its reads' p99 was nearly three times as high.
- [2500 Pages on connections of their own](../2500-pages-on-connections-of-their-own.md). The bytes of rebuilds, fills, moves and scrubs are encrypted, sent, received and added up by two other threads. A source's own thread only copies them, so no other thread ever looks at a lane.
- [2501 One rule for the window](../2501-one-rule-for-the-window.md). The window of background pages follows one rule, and is asked for in batches. The pacer of spans, its audit, the floor's own window and the rising targets of each path are gone. *Replaced in part by [4801](../4801-a-share-of-every-path.md).*
- [2551 How even a dead host's sources can be](../2551-how-even-a-dead-hosts-sources-can-be.md). A new pod's groups are shuffled until their hosts overlap about as little as they can, which at 24 hosts still leaves the busiest source with 1.5 times the mean.
- [2900 A survey in the order of the heap](../2900-a-survey-in-the-order-of-the-heap.md). A new owner lists where its records end, and then reads them once, in the order of the heap, for both the free map and the times of expiry. With small keys, a restart takes under a quarter of the CPU that it did.
- [3151 Cold reads in rounds](../3151-cold-reads-in-rounds.md). A request that waits for a page sleeps until that page has come, and a lane's decodes for clients share packets.
- [3152 An aim above the floor](../3152-an-aim-above-the-floor.md). A repair aims to end in 30 s, and to move three pages for each that is decoded for a client. Up to that rate its window goes by the median path, and not by the worst. *Replaced by [4801](../4801-a-share-of-every-path.md) and [4801](../4801-a-share-of-every-path.md).*
- [3154 Rebuilds at a real size, and shorter batches](../3154-rebuilds-at-a-real-size.md). With nodes of 3 GB, a dead node is rebuilt in 5.3 s, and its busiest source meets the goal of 580 MB/s. Reads were three to nine times slower meanwhile. Batches of two spans halve their p99, and are now used on quick networks. *Open.*
- [3650 The slowest source paced the rebuild](../3650-the-slowest-source-paced-the-rebuild.md). A node whose clients needed room sent its pages at the floor of five minutes, and every gather that read from it waited. Such a node now aims for one minute, and gathers pass over a source that keeps them waiting. *Replaced by [4801](../4801-a-share-of-every-path.md) and [4801](../4801-a-share-of-every-path.md).*
- [4800 Where a rebuild's time goes, before the redesign](../4800-where-a-rebuilds-time-goes.md). On a quiet network a rebuild is near its limit. Beside overloaded sources, on links that are short of packets and on full links, it is 2.5 to over 20 times off, and its machines mostly wait.
- [4801 A share of every path](../4801-a-share-of-every-path.md). A repair keeps a share of every path and of every source's thread, and its gathers pass over busy sources. The floors, the aims and the count of clients' decodes are gone.
