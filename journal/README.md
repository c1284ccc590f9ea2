# The journal

One entry for each key decision: the problem, the options with their numbers, the choice, and the wrong guesses. An entry describes the code of its
day. [The design](../docs/design.md) describes the present one. Entries before 046 use older names, and [046](046-plain-names.md#reading-older-entries)
translates them. [studies/](studies) has the models that the first entries cite.

To learn why the design is as it is, start with 001, 002, 003, 018 and 045.

| entry | about | superseded |
|---|---|---|
| [001 The main job and the target](001-main-job-and-target.md) | The workload, and the first number to optimise: memory over raw data. | |
| [002 Code the keys and the index too](002-code-the-index-too.md) | Why whole lanes are coded, keys and index included, rather than values alone. | |
| [003 Takeover and decode](003-takeover-and-decode.md) | The fence, the cut and the decode without locks, as they were modelled. | The decode is now the fallback of 086 |
| [004 Leases, the control plane and placement](004-control-plane-and-placement.md) | Leases from controllers, the map, and pods. | The leases, by 045 |
| [005 Speak Redis Cluster](005-stock-clients.md) | Why the protocol is Redis Cluster's, and how stock clients behave in a failure. | |
| [006 A heap that reads backwards](006-a-heap-that-reads-backwards.md) | The layout of records, and compaction. | The free lists, by 027 |
| [007 The index, and finding what has expired](007-index-and-expiry.md) | The hash index, and how expired keys are found. | |
| [008 Commands as transactions that may run twice](008-commands-as-transactions.md) | How Redis's commands run when any of them may be rolled back. | |
| [009 Bounding scripts](009-bounding-scripts.md) | Limiting Lua 5.1 with hooks and wrappers. | All of it, by 039 |
| [010 Placement: lightest first, ties by lot](010-placement.md) | One rule that keeps lanes even through failures, joins and drains. | |
| [011 A detector that is quick on proof and slow on doubt](011-the-detector.md) | The failure detector: proof evicts at once, and silence slowly. | Under congestion, by 030 |
| [012 A store that forgets](012-a-store-that-forgets.md) | A store that is emptied or restored, and merging forked maps. | What concerns leases, by 045 |
| [013 The event loop and the doors](013-the-event-loop-and-the-doors.md) | Reads, writes and buffers in a node's event loop. | Unauthenticated connections, by 041 |
| [014 The stores, and the controller's process](014-the-stores-and-the-controllers-process.md) | Keeping the map in etcd or a file, without long delays. | What concerns leases, by 045 |
| [015 The simulator](015-the-simulator.md) | How the simulator finds bugs, and what it cannot see. | |
| [016 Torturing real processes](016-torture.md) | Injecting faults into real processes without root, and checking the histories. | |
| [017 How to measure without flattering ourselves](017-measuring.md) | A load generator that checks every answer and hides no outage. | |
| [018 Where the built protocol departs from the modelled one](018-where-the-built-protocol-departs.md) | Four holes that the model left: map gossip, one stream a peer, retraction, and flipped bits. | The wait after a halt, by 045 |
| [019 The baseline](019-the-baseline.md) | The fixed commit that speed is compared with, `8b8ce71`. | |
| [020 Bugs that the fault tests found](020-bugs-found.md) | Each bug that the simulator and torture found, with its test. | |
| [021 What separate machines showed that loopback had not](021-separate-machines.md) | The first runs on 12 machines. | The scale reached, by 038 and 052 |
| [022 epoll against io_uring](022-epoll-against-io-uring.md) | io_uring saved system calls but no CPU. | |
| [023 A chain through the parities, and the number of peers](023-a-chain-and-the-number-of-peers.md) | Chaining deltas through the parities did not pay. Fewer peers do. | |
| [024 What a write costs](024-what-a-write-costs.md) | The first profile of a write, and reads that look back. | Holding deltas back, by 029 |
| [025 The last tenth of memory](025-the-last-tenth-of-memory.md) | Bringing memory under constant rewrites below 1.7x. | |
| [026 Pacing a rebuild, and the width of a pod](026-pacing-a-rebuild.md) | Rate limits and windows for a rebuild, and why a pod has 24 hosts. | The fixed windows, by 035 |
| [027 A chart of free bytes, outside the lane](027-a-chart-outside-the-lane.md) | Moving the free map out of the lane. | |
| [028 Waiting for memory](028-waiting-for-memory.md) | Prefetching in batches, huge pages and the buffer pool. | |
| [029 When to send a delta](029-when-to-send.md) | Coalescing deltas on a busy node. | |
| [030 Overload without a cascade](030-overload-without-a-cascade.md) | Telling congestion from failure. | |
| [031 Short turns and even nodes](031-short-turns-and-even-nodes.md) | The controller's CPU in large pods, and the balance of lanes. | |
| [032 Room when there is no choice](032-room-when-there-is-no-choice.md) | Keeping memory free for a rebuild in a narrow pod. | |
| [033 Closing a killed node's ports first](033-closing-the-ports-first.md) | Why a killed node looked frozen, and the threads that fix it. | |
| [034 What is left of an outage: the lease and the queue](034-what-is-left-of-an-outage.md) | Shortening an outage with dry runs and read-ahead. | The lease, by 045 |
| [035 Windows that follow the path, and who goes first](035-windows-that-follow-the-path.md) | Rebuild windows sized by the bandwidth-delay product, and the order of repairs. | |
| [036 Whose pauses they were](036-whose-pauses.md) | Where the latency tail came from, and pacing maintenance by time. | |
| [037 The program's own pages](037-the-programs-own-pages.md) | A linker script to keep cold code out of memory. | The script, by 047 |
| [038 More than one pod, and what a falling throughput means](038-more-than-one-pod.md) | Runs on 48 and 96 machines. | The scale reached, by 052 |
| [039 An interpreter for hostile scripts](039-an-interpreter-for-hostile-scripts.md) | Why Stripewell has its own Lua interpreter. | |
| [040 One meter for every request](040-one-meter-for-every-request.md) | One limit on CPU time and bytes for every command. | |
| [041 Strangers](041-strangers.md) | Bounding connections that have not authenticated. | |
| [042 A relay at a dead node's address](042-a-relay-at-a-dead-nodes-address.md) | Why processes with a secret always speak TLS to each other. | |
| [043 Three things that went unnoticed](043-bounds-and-checks-that-were-missing.md) | An unbounded queue, a store that failed silently, and pages that nothing verified. | |
| [044 A fuzzer of hostile requests](044-a-fuzzer-of-hostile-requests.md) | Searching for well-formed requests that harm a node. | |
| [045 Leases from the stripe](045-leases-from-the-stripe.md) | Read leases from a stripe's own holders, with no controller. | |
| [046 Plain names](046-plain-names.md) | The renaming, with a table of old and new words. | |
| [047 The layout](047-the-layout.md) | How the crates are divided. | |
| [048 Parts that own their state](048-parts-that-own-their-state.md) | The outbox between lanes and transport, parsing a request once, and timeouts that are checked. | |
| [049 Formats with versions that code acts on](049-formats-with-versions.md) | Protocol versions in every codec, the cluster version, golden bytes, and the lane's superblock. | |
| [050 Where the CPU goes, and what would win it back](050-where-the-cpu-goes.md) | A floor for the CPU of a write, and what each prototype gained. | |
| [051 What compression would save](051-what-compression-would-save.md) | Memory and CPU with LZ4 and zstd, on real game records. | |
| [052 240 machines, and nodes of a real size](052-240-machines-and-large-nodes.md) | Kestrel's whole load, false evictions, and slow rebuilds of large nodes. | |
| [054 Catching up](054-catching-up.md) | A replay of deltas against a record of written pages. | |
| [055 Lanes that outlive their process](055-lanes-in-files.md) | State directories: the undo log, mass restarts, and finding out an old copy. | |
| [056 Large nodes on separate machines](056-large-nodes-on-separate-machines.md) | A pause, a restart and a death at 20 GiB a node, and the rebuild that is abandoned. | |
| [057 Slow nodes and restarts on separate machines](057-slow-nodes-on-separate-machines.md) | Mapping lanes in the background against not doing so, a needless probation, and a slower rebuild. | |
| [058 State directories, for operators](058-state-directories-for-operators.md) | Counting the files once, when a node is safe to stop, and SIGTERM. | |
| [059 The price of a state directory](059-the-price-of-a-state-directory.md) | CPU and memory of the log, three tunings that failed, and what the first runs at a real size found. | The log, by 060 |
| [060 A delta that is written once](060-a-delta-written-once.md) | A lane's log as its only copy of unsaved deltas, with no checkpoints. | |
| [061 Leases from the parities](061-leases-from-the-parities.md) | Asking fewer peers for grants, and a stale read on a fork that this uncovered. | |
| [062 The budget after the changes](062-the-budget-after-the-changes.md) | Why a plain cache's CPU is still far off, and what many lanes and state directories cost. | |
| [063 The last hundredths of memory](063-the-last-hundredths-of-memory.md) | How a small cluster went over 1.7x, and the spare room that a node's logs share. | |
| [065 A backup with no fork](065-a-log-for-each-node.md) | Checkpoints whose spans have positions, a log for each node, and why a replaced owner needs no fence. | |
| [066 Removing old backups](066-retention-without-a-leader.md) | Retention with no lock and no trusted clock, and how the simulator checks a backup. | |
| [067 A restore is a job in the map](067-restoring-through-the-map.md) | Closed lanes, building them on other threads, and keeping them compressed. | |
| [068 What a backup costs](068-what-a-backup-costs.md) | CPU, memory and latency, the speed of a restore, and real power loss. | |
| [069 Redis's formats, in and out](069-redis-formats-in-and-out.md) | The RDB parser, staging an import by slot, and parts of strings. | |
| [059 The price of a state directory](059-the-price-of-a-state-directory.md) | CPU and memory of the log, three tunings that failed, and what the first runs at a real size found. | |
| [070 An estimate from a sample](070-an-estimate-from-a-sample.md) | How `estimate` works, against really loading the data. | |
| [071 One tree for three types](071-one-tree-for-three-types.md) | How large hashes, sets and sorted sets are stored, and why a sorted set has its names only once. | |
| [072 The price of a large collection](072-the-price-of-a-large-collection.md) | The size of a leaf, and where a change's CPU time goes. | |
| [073 Fields that expire](073-fields-that-expire.md) | Saving the expiry of any number of fields in one small write. | |
| [074 Sorted sets under the promise of memory](074-sorted-sets-under-the-promise.md) | Where their bytes went, shorter entries, larger leaves, and the price in CPU time. | |
| [075 Invalidations without a table that moves](075-invalidations-without-a-moving-table.md) | `CLIENT TRACKING` with unsaved writes, and owners that are cut off or frozen. | |
| [076 Users, and credentials that change while serving](076-users-and-credentials-that-change.md) | ACL files, and changing the cluster secret. | |
| [077 Counting for dashboards, without a clock](077-counting-without-a-clock.md) | Sampled times in `INFO commandstats`, and what the counters cost. | |
| [078 A fast codec for records](078-a-fast-codec-for-records.md) | LZ4 against a format of our own that packs ids, and Zstandard. | |
| [079 Dictionaries in the lane](079-dictionaries-in-the-lane.md) | Where a dictionary lives, how it is trained, and how records follow it. | |
| [081 Compacting once sizes settle](081-compacting-once-sizes-settle.md) | Winning back margin at 4+2 after a drift in size. | |
| [082 Slow nodes](082-slow-nodes.md) | What to time, evicting against draining, and when to leave a node alone. | |
| [083 Timeouts that follow the pod](083-timeouts-that-follow-the-pod.md) | Sooner evictions where it is calm, and fewer where it is crowded. | |
| [084 A restart with no takeover](084-a-restart-with-no-takeover.md) | Where a rolling upgrade's outage went, and how a stopped node resumes. | |
| [085 The benchmark's own queue](085-the-benchmarks-own-queue.md) | Why `bench` saw seconds where a stock client saw 139 ms. | |
| [086 A cold key in one round trip](086-a-cold-key-in-one-round-trip.md) | The index first, and direct decodes from any k holders. | |
| [087 What a rebuild costs](087-what-a-rebuild-costs.md) | Where its CPU goes, larger batches, and what can leave the event loop. | |
| [088 An empty node in a rebuild](088-an-empty-node-in-a-rebuild.md) | Which lanes a late node can take without a client noticing. | |
| [089 Few peers, and a rebuild that stays wide](089-few-peers.md) | A ring at formation and moves that prefer existing links, against small pods, twins and a local search. | |
| [090 What a large server runs](090-what-a-large-server-runs.md) | Four nodes under one command, and the table for a whole server. | |
| [091 Profile-guided releases](091-profile-guided-releases.md) | One command, what it trains on, and what it gains. | |
| [120 A guard with no clock](120-a-guard-with-no-clock.md) | Counting a request's instructions, allocations and packets in CI, on any machine. | |
