# Commands and clients: decisions

<!-- generated -->

- [005 Speak Redis Cluster](../005-stock-clients.md). Speak Redis Cluster, and set clients' timeouts rather than write clients.
- [008 Commands as transactions that may run twice](../008-commands-as-transactions.md). Every command is a transaction that may be rolled back and run again.
- [071 One tree for three types](../071-one-tree-for-three-types.md). One tree stores large hashes, sets and sorted sets.
- [072 The price of a large collection](../072-the-price-of-a-large-collection.md). Small leaves keep a change's delta small.
- [073 Fields that expire](../073-fields-that-expire.md). One small write saves the expiry of any number of fields.
- [074 Sorted sets under the promise of memory](../074-sorted-sets-under-the-promise.md). Shorter entries and larger leaves bring sorted sets under 1.7x, for more CPU.
- [075 Invalidations without a table that moves](../075-invalidations-without-a-moving-table.md). The table of tracked keys never moves: a change of owner invalidates everything.
- [077 Counting for dashboards, without a clock](../077-counting-without-a-clock.md). Sample commands' times, rather than read the clock for each.
- [105 Expiry that keeps pace](../105-expiry-that-keeps-pace.md). Inserts reclaim expired keys, and expired fields go a leaf at a time.
- [730 A refusal closes no connection](../730-a-refusal-closes-no-connection.md). A write that may be older than its lane's return gets `ASK`, and the same request after `ASKING` proves its connection recent.
- [731 A planned stop answers all that it has run](../731-a-planned-stop.md). On SIGTERM a node finishes its writes, sends the rest of each pipeline to another node, and closes each connection in good order.
- [732 The write of a client that has hung up](../732-the-write-of-a-client-that-has-hung-up.md). A write that follows a silence first probes its connection, and is dropped with that connection if the client has closed it.
- [733 Watches end before a lane leaves](../733-watches-end-before-a-lane-leaves.md). Before a planned change of owner, the controller gives the owner notice, and the owner holds new watches until the open ones have ended.
- [760 A scan of the whole cluster](../760-a-scan-of-the-whole-cluster.md). `CLUSTERSCAN` has a cursor that names lanes and hashes and never a node, while `KEYS`, `SCAN` and `FLUSHALL` stay per node, with their guards.
- [810 A separate check of planned operations through stock clients](../810-a-separate-check-of-connections.md). A server's nodes now stop together, every user may send `ASKING`, a stand-in refuses `WATCH`, and a watch that was left behind gives no error.
- [840 A planned stop hands its lanes over](../840-a-planned-stop-hands-its-lanes-over.md). A node that is told to stop has its places given to heirs, redirects its clients for 1.2 s, and only then ends.
- [841 What stock libraries do when lanes move](../841-what-libraries-do-when-lanes-move.md). A node guards go-redis's `Watch`, node-redis's connections and ioredis's watches against planned changes, and the reordering of writes in a move was traced to the clients. *Open.*
- [842 A harmless write needs no probe](../842-a-harmless-write-needs-no-probe.md). A write that follows a silence runs at once if it can be repeated and nobody has written its keys meanwhile, and any other waits for its probe before it runs. *Replaced by [930](../930-every-write-after-a-silence-is-probed.md) and [930](../930-every-write-after-a-silence-is-probed.md).*
- [843 Clients and a silent host](../843-clients-and-a-silent-host.md). The guide's settings give a silent host one second, and the living nodes prompt go-redis and Lettuce to refresh their maps with one `ASK`.
- [900 Homes keep lists, and carry no messages](../900-homes-keep-lists-and-carry-no-messages.md). A channel's home only says which nodes have subscribers, and the publisher's node sends to them itself, so order holds across channels and a failover loses nothing.
- [902 What libraries made of subscriptions](../902-what-libraries-made-of-subscriptions.md). Redisson, Spring's indexed sessions, socket.io and Colyseus work through two kills, and Redisson 3 is steered away from shard channels because it loses them when a slot moves.
- [903 Publishing beside Valkey, and a message lost in two kills](../903-publishing-beside-valkey.md). Small messages cost as much as in Valkey or half, and 1 MiB messages go at a third of its rate; a run under faults found one lost message, whose cause is fixed.
- [923 A write behind a lost reply](../923-a-write-behind-a-lost-reply.md). No write that follows a silence runs while TCP is sending an earlier reply of its connection again, which closes the gap of 842 and an older one in the probe itself.
- [930 Every write after a silence is probed](../930-every-write-after-a-silence-is-probed.md). A write whose client has timed out and closed is dropped whatever its command, so the table that spared plain overwrites is gone.
- [932 Planned stops with no spare host](../932-planned-stops-with-no-spare-host.md). When hosts stop one at a time, commands fail only in a cluster with no spare host; making their writes wait was built and withdrawn, and a run with overlapping stops doubled an increment. *Open.*
- [963 A client that follows no ASK](../963-a-client-that-follows-no-ask.md). Closing a nameless client as soon as it repeats a refused `SET` shortened its waits, and was withdrawn because it rests on a guess.
- [991 A blocked request is run again](../991-a-blocked-request-is-run-again.md). A blocking command that finds nothing stays unanswered at the front of its connection, and is run afresh when its turn comes.
- [1002 Large values in slices](../1002-large-values-in-slices.md). A command on millions of members locks its keys against writes, runs in slices of 2 ms, and builds its result in a hidden key that one last transaction links.
- [1004 HyperLogLogs](../1004-hyperloglogs.md). A HyperLogLog is a string with Redis's very bytes, and `PFCOUNT` is only a read.
- [1005 A gateway](../1005-a-gateway.md). Clients with no cluster mode go through a separate process that is itself a client of the cluster.
- [1030 A lost watch leaves a mark](../1030-a-lost-watch-leaves-a-mark.md). A `WATCH` of ioredis saves one bit in its lane, so that whoever owns the lane next refuses the transaction that has lost that watch.
- [1031 A write that comes again after a timeout](../1031-a-write-that-comes-again-after-a-timeout.md). A node remembers the writes that it has applied for a client which then hung up, and answers their repeats with `UNCERTAIN`, because no deadline holds on a node that is short of CPU. *Open.*
- [1072 Opening the mesh slowly](../1072-opening-the-mesh-slowly.md). A census still links a home to every member, but those links open eight at a time, and cost less while idle.
- [1091 `XREAD $` after a move, and drafts in `DBSIZE`](../1091-a-dollar-after-a-move.md). A gateway turns `$` into an id before it waits, a node goes on answering `MOVED` as Redis does, and a lane's header counts its drafts.
- [1092 A gateway divides only what caches send](../1092-a-gateway-divides-only-what-caches-send.md). A transaction on several slots is refused unless it only reads, or only sets, expires and deletes keys. *Replaced by [1307](../1307-a-gateway-divides-no-transaction-by-default.md).*
- [1093 Two million members](../1093-two-million-members.md). Searches of lists, reads of streams and payloads of up to 200 MiB now run in slices, while `SORT`, and pops or samples of very many members at once, are still refused. *Open.*
- [1200 A cursor that survives packing](../1200-a-cursor-that-survives-packing.md). A cursor means "the members whose names hash to at least this" in both forms of a collection, and a draft refuses members that come out of order.
- [1204 A request that has begun is resumed](../1204-a-request-that-has-begun-is-resumed.md). A sliced request goes on from its saved place whatever its command's flags.
- [1205 Waiters claim their keys](../1205-waiters-claim-their-keys.md). A request that has waited for a locked key keeps later sliced commands off that key until it is answered.
- [1206 Drafts live as long as their request](../1206-drafts-live-as-long-as-their-request.md). A sliced request renews its drafts every second, and starts again at most eight times.
- [1300 A node tells a gateway what has run](../1300-a-node-tells-a-gateway-what-has-run.md). A gateway declares its links, and a node then says what has run in words that no script can forge.
- [1307 A gateway divides no transaction by default](../1307-a-gateway-divides-no-transaction-by-default.md). A transaction on several slots gets `CROSSSLOT` unless `--divide` says otherwise.
- [1350 A late write needs evidence](../1350-a-late-write-needs-evidence.md). A node drops the write of a client that has closed only if it has seen that write held up, since a silence alone proves nothing.
- [1361 No node can tell a repeat from a new write](../1361-no-node-can-tell-a-repeat-from-a-new-write.md). No rule in the nodes can be exact about a write that a library sends again, so the guide gives each library settings with which it never does. *Open.*
- [1364 Keepalives stay a second apart](../1364-keepalives-stay-a-second-apart.md). Every client is tested once a second, however many there are, since a longer period hides outages that outlast the guide's timeout.
- [1378 A rule with no names was built, and lost](../1378-a-rule-with-no-names-was-built-and-lost.md). A receipt in the lane stops a library's repeats, but refuses many more new writes than that, so it was not kept. *Open.*
- [1640 A late close waits for its acknowledgement](../1640-a-late-close-waits-for-its-acknowledgement.md). A write that could undo another is left unacknowledged for a moment, since only a kernel that has lost packets keeps its close back until then. *Replaced by [2150](../2150-a-guard-needs-a-fault.md).*
- [1851 A staged string is patched](../1851-a-staged-string-is-patched.md). A script's long string may differ from the one that its earlier run had staged.
- [1900 A late close shows in its header](../1900-a-late-close-shows-in-its-header.md). Reading a close's IP header spared healthy clients, but let other late writes through, and was taken out. *Replaced by [2150](../2150-a-guard-needs-a-fault.md).*
- [1902 Copies of a request show its delay](../1902-copies-of-a-request-show-its-delay.md). A request that arrives three times has been held up, and a late write with no sign at all cannot be told from a healthy one.
- [2125 Nothing is delivered past a gap](../2125-nothing-is-delivered-past-a-gap.md). A subscription is answered only once no publisher that its node hears from can be given a list without it.
- [2150 A guard needs a fault](../2150-a-guard-needs-a-fault.md). A guard against late and repeated writes acts only where the node has itself seen a fault, and the withheld acknowledgement is deleted.
- [2151 Writes behind a lock run in order](../2151-writes-behind-a-lock-run-in-order.md). A write that waits for a lock is never dropped: it claims its key, and later writes wait for it.
- [2152 When a path is seen to work](../2152-when-a-path-is-seen-to-work.md). Doubt of a client's path ends when input has come over it, or at a close that its kernel has sent unasked, and not at an answered keepalive.
- [2153 The request path is divided](../2153-the-request-path-is-divided.md). The guards have a crate of their own, waiting has one enum, and a read's short way rests on two words of bits.
- [2154 A stuck lane has one deadline](../2154-a-stuck-lane-has-one-deadline.md). Once a lane has been stuck for 1.5 s, its writes are refused at once, so that they stall no healthy read behind them.
- [2200 Where receipts are kept](../2200-where-receipts-are-kept.md). Receipts are in a hidden hash table of fixed slots in each lane, in which most writes overwrite one slot.
- [2201 Every answer has a receipt](../2201-every-answer-has-a-receipt.md). A request with a ticket gets either a refusal, which says only that this try did nothing, or the reply that its lane's receipt has.
- [2203 Tickets after a lane is replaced](../2203-tickets-after-a-lane-is-replaced.md). A flush and a restore leave floors that come from the old receipts and need no clock, and only a lost lane goes by the hosts' median clock.
- [2250 A publisher leaves a node only once that owes nothing](../2250-a-publisher-leaves-a-node-only-once-that-owes-nothing.md). A gateway asks a node which nodes it owes answered messages, and has those close their subscribers before the same connection publishes elsewhere.
- [2251 The gateway's core is async, with no runtime](../2251-the-gateways-core-is-async-with-no-runtime.md). The gateway's logic is a crate with no socket, clock or thread, whose sessions stay `async` functions on an executor of its own, and the simulator runs it.
- [2252 A gateway's guards need a fault](../2252-a-gateways-guards-need-a-fault.md). A client that leaves a gateway in calm gives its watch up, and one that leaves behind a long request has all its writes run.
- [2253 A gateway gives every write a ticket](../2253-a-gateway-gives-every-write-a-ticket.md). A gateway sends a write of unknown fate again with the same ticket, and keeps a pipeline's order through such tries.
- [2254 A gateway is a cluster of one node](../2254-a-gateway-is-a-cluster-of-one-node.md). A gateway answers `CLUSTER SLOTS` and its kin with its own address, so that a cluster client with no hook for tickets gets the gateway's.
- [2300 The client packages own the tries](../2300-the-packages-own-the-tries.md). Each package makes one try at a time through its library and judges it by one rule, since a hook that only adds a ticket cannot know whether an earlier try has run.
- [2400 A long script runs on a fork of its lane](../2400-a-long-script-runs-on-a-fork.md). A script or a transaction that passes a limit of one turn runs again in a coroutine, on a private copy of its lane, and commits through a journal in the lane's own bytes.
- [2703 What a ticket costs](../2703-what-a-ticket-costs.md). A ticket adds a fifth to a pipelined write's CPU time, and more to its instructions. *Open.*
- [2803 A flush needs no ticket](../2803-a-flush-needs-no-ticket.md). A gateway repeats a flush whose link has failed, once that link can run nothing more.
- [3053 Refreshing the map on errors](../3053-refreshing-the-map-on-errors.md). The guide's files for go-redis, ioredis, Jedis and Lettuce now refresh the map when a call gets no answer, so a large cluster's clients may poll every 30 s. A gateway asks for the map's version before it fetches the map.
- [3350: GLIDE scans by the epoch, and two libraries check addresses](../3350-glide-scans-by-the-epoch.md). ## GLIDE's scan
- [3400 A hub in each pod](../3400-a-hub-in-each-pod.md). In a cluster of over 128 nodes, links that carry messages to another pod begin on a detour through one node of that pod. A message for every node then costs its publisher a third as much, and the cluster has a fifth of the sockets.
- [3403 Reading through a journal](../3403-reading-through-a-journal.md). A journal that cannot be applied to its lane is applied to a private view, and its slot is read from that.
- [4020 One rule at every hangup](../4020-one-rule-at-every-hangup.md). Input that has not run when its client hangs up either is dropped from there on, or claims at once all that it could touch.
- [4100 A receipt knows its origin](../4100-a-receipt-knows-its-origin.md). A receipt keeps its hash slot and a hash of its user in bytes that its reply leaves free, so it follows its keys and costs only its own user.
- [4101 One table of errors](../4101-one-table-of-errors.md). Nodes and gateways classify errors by one table, and a script whose error begins like one of them has it marked for any client with a ticket.
- [4206 Nothing waits for a snapshot](../4206-nothing-waits-for-a-snapshot.md). A full snapshot used to hold up every write of its lane until its script had ended. That wait had no deadline, and bred [4207](../4207-two-scripts-in-one-lane.md) and [4208](../4208-a-frozen-client-kept-its-snapshot.md).
- [4400 One suite of scenes for six packages](../4400-one-suite-of-scenes-for-six-packages.md). The packages' rules are scenes against scripted servers, and every package plays all of them.
- [4401 A stand-in settles a write that a fence or a repeat cannot](../4401-a-stand-in-settles-a-write.md). A package can learn whether a write has run, and shut it out if it has not, by sending a failing script under the write's ticket.
- [4402 ioredis and Lettuce keep a queue for each tag, and wake only what waits](../4402-ioredis-and-lettuce-keep-a-queue-for-each-tag.md). Both senders had one backlog, which they sorted and visited whenever anything ended. That was quadratic, and ioredis's knew nothing of tries in flight.
- [4900 A subscription does not wait for every node](../4900-a-subscription-does-not-wait-for-every-node.md). The node that publishes matches the patterns itself. So a node that is out of reach can leave a new subscriber out only of its own messages, and can say afterwards whether it has.
- [5050 Claims keep an order, and drop nothing](../5050-claims-keep-an-order-and-drop-nothing.md). A closed client's writes are stopped only by a fault or a move. Claims are cheap, no wait for them begets more of them, and whoever makes none in a crowd runs anyway.
- [5117 No pop is refused to keep its reply](../5117-no-pop-is-refused-for-its-reply.md). A pop's element is gone if its reply is lost and then dropped from [the budget](../2202-one-budget-for-a-node-s-receipts.md) (k13). To refuse pops instead would make healthy queues fail, so the bug stays. *Open.*
- [5122 The packages in deep pipelines](../5122-the-packages-in-deep-pipelines.md). asyncio and the Java packages are now within about twice the library's time. redis-py and ioredis take 2.4 to 2.5 times as long, and miss the aim. *Open.*
