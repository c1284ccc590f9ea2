# Commands and clients: bugs

<!-- generated -->

- [202 A late write undid later ones](../202-a-late-write-undid-later-ones.md). A connection writes to no lane that has come back since it was made. *Replaced by [730](../730-a-refusal-closes-no-connection.md).*
- [215 A flush or a scan missed a lane that moved](../215-a-flush-or-a-scan-missed-a-lane-that-moved.md). After any move, each connection's next sweep fails.
- [216 Scans and counts in a halt passed over the missing keys](../216-scans-in-a-halt-passed-over-missing-keys.md). The node that shows lost slots says `CLUSTERDOWN`.
- [217 A limit on size left a script or a transaction half applied](../217-a-limit-on-size-tore-a-script.md). Every limit rolls the request back.
- [221 After a fast clock, expired keys came back and a new field was dropped](../221-two-holes-in-expiry-after-a-fast-clock.md). A scan deletes what it hides.
- [223 `RANDOMKEY` found no key where there was one](../223-randomkey-found-no-key.md). It goes on as a scan.
- [244 The clients of a node that was cut off never found its heirs](../244-clients-of-a-cut-off-node-never-found-the-heir.md). It says `CLUSTERDOWN`, and hides its map.
- [262 `RESTORE` could not take a large `DUMP`](../262-restore-could-not-take-a-large-dump.md). It builds the collection outside the lane, in steps.
- [309 A floor that stayed in the future](../309-a-floor-that-stays-in-the-future.md). After several clocks were fast in a stall, new keys expired early. The floor is now released.
- [320 A node that was restarted empty answered for its address](../320-a-node-restarted-empty-answered-for-its-address.md). It flushes and counts nothing while its predecessor still has lanes.
- [475 redis-py hid the warning of a move](../475-redis-py-hid-the-warning-of-a-move.md). It is shown an error first, and how many tries each client needs.
- [490 Many names in a packed set](../490-many-names-in-a-packed-set.md). They are searched for in sorted order, so `SINTER` has time again.
- [734 go-redis resends a whole pipeline](../734-go-redis-resends-a-whole-pipeline.md). The first reply of a go-redis pipeline has a colon after `TRYAGAIN`, `CLUSTERDOWN`, `NOREPLICAS` or `LOADING`, so that go-redis does not send the applied writes again.
- [1151 A refused EXEC stayed open](../1151-a-refused-exec-stayed-open.md). Each path of a request cleaned up for itself and some forgot to, so every answered request now leaves through one exit that drops all that it holds.
- [1152 An EXEC that waited for a lock stayed open at a stopping node](../1152-an-exec-that-waited-for-a-lock-stayed-open-at-a-stopping-node.md). A stopping node refused a waiting `EXEC` and kept its queue, and a gateway then queued other clients' writes behind it and lost them.
- [1207 Large removals try in place first](../1207-large-removals-try-in-place-first.md). `LREM` and the trims of sorted sets remove in place if one turn allows, and otherwise copy what is left in slices.
- [1208 Locals are read when Redis reads them](../1208-locals-are-read-when-redis-reads-them.md). A script gets Redis's result where a call changes a local in the same expression, and for `bit` on numbers over 2^51.
- [1209 A reader's place must be saved](../1209-a-readers-place-must-be-saved.md). A blocked `XREAD` gives up a place that it took from writes which were then rolled back.
- [1213 A sample among expired fields](../1213-a-sample-among-expired-fields.md). `HRANDFIELD` draws its fields in slices if one turn cannot find them.
- [1214 The last batch of a trim may be short](../1214-the-last-batch-of-a-trim-may-be-short.md). An approximate trim that covers a whole stream empties it.
- [1216 A staged script keeps its time](../1216-a-staged-script-keeps-its-time.md). `TIME` gives the same answer in every attempt of a request whose long strings are being staged.
- [1217 A node returns the strings that it takes](../1217-a-node-returns-the-strings-that-it-takes.md). The limit on the reply to `GET` is never below the longest string that the node can be sent.
- [1301 A refused MULTI let its commands run](../1301-a-refused-multi-let-its-commands-run.md). On a gateway's link a refused `MULTI` still queues, and a polled pop needs no `MULTI`.
- [1302 A write that timed out at a gateway undid a later one](../1302-a-write-that-timed-out-at-a-gateway-undid-a-later-one.md). A gateway resets the link of a write whose client has waited and closed.
- [1303 A gateway dropped a half-closed client's last writes](../1303-a-gateway-dropped-a-half-closed-clients-last-writes.md). A session looks for a hangup only when its input holds no request.
- [1304 Libraries applied pipelines again through a gateway](../1304-libraries-applied-pipelines-again-through-a-gateway.md). A gateway words its refusals as a node does, and refuses the repeats of abandoned writes.
- [1305 EVALSHA in a pipeline never ran](../1305-evalsha-in-a-pipeline-never-ran.md). A node skips what follows a missing script in its slot, and all of it is sent again with the body.
- [1306 A script's own error was taken for a refusal](../1306-a-scripts-own-error-was-taken-for-a-refusal.md). A node marks the errors of scripts for a gateway.
- [1308 One connection's messages overtook each other](../1308-one-connections-messages-overtook-each-other.md). A client's messages keep to one node until that node has stopped.
- [1309 A gateway popped a job for a half-closed client and threw it away](../1309-a-gateway-popped-a-job-for-a-half-closed-client-and-threw-it-away.md). A hangup is passed on to the node, which alone knows whether it has popped.
- [1310 A gateway answered QUEUED outside a transaction](../1310-a-gateway-answered-queued-outside-a-transaction.md). A link that may be inside a transaction is given up, and its writes are uncertain.
- [1312 UNCERTAIN made an idle worker exit](../1312-uncertain-made-an-idle-worker-exit.md). A lone blocking command whose fate is unknown closes its connection.
- [1313 Users needed rights to the gateway's own commands](../1313-users-needed-rights-to-the-gateways-own-commands.md). On a gateway's link, every user may read the map and send the gateway's pings.
- [1314 A forbidden WATCH was answered with OK](../1314-a-forbidden-watch-was-answered-with-ok.md). Only a refusal of the slot breaks a watch in silence.
- [1315 A flush was not repeated after a move](../1315-a-flush-was-not-repeated-after-a-move.md). A flush is repeated unless some node has yet to answer.
- [1316 A stopping gateway left writes unanswered](../1316-a-stopping-gateway-left-writes-unanswered.md). A session looks at the stop before each wave, and closes without a reset.
- [1317 A blocked command was retried only at its first failover](../1317-a-blocked-command-was-retried-only-at-its-first-failover.md). A try that has waited renews the time for retries.
- [1318 Slow subscribers took a gateway to nine times its buffers](../1318-slow-subscribers-took-a-gateway-to-nine-times-its-buffers.md). A subscriber's queue is charged to its account, and holds one long message.
- [1319 A short pipeline took a gateway to 1.3 GiB](../1319-a-short-pipeline-took-a-gateway-to-1-3-gib.md). A gateway keeps only scripts that a node has accepted, and sends a body once.
- [1320 Requests waited behind another client's long command](../1320-requests-waited-behind-another-clients-long-command.md). A node sends a long request off a shared link.
- [1321 A gateway's subscriber stayed with a frozen node](../1321-a-gateways-subscriber-stayed-with-a-frozen-node.md). A subscriber's link is pinged every second.
- [1326 A gateway's cursor did not fit in a double](../1326-a-gateways-cursor-did-not-fit-in-a-double.md). The cursor of a reshaped cluster takes 53 bits.
- [1327 A former owner's events came behind later ones](../1327-a-former-owners-events-came-behind-later-ones.md). Each event carries the version of its writer's map, and a subscriber that would get one out of order is closed.
- [1328 A subscription that a home had not heard of](../1328-a-subscription-that-a-home-had-not-heard-of.md). A subscription is refused at a node that takes no messages, and closed later if a living home could not be told of it.
- [1329 An answered message ended with its node](../1329-an-answered-message-ended-with-its-node.md). A node that owes another node messages says so to three witnesses, which tell of the gap if it ends.
- [1331 A transaction ran without its watch after a gateway restarted](../1331-a-transaction-ran-without-its-watch-after-a-gateway-restarted.md). A gateway has the nodes keep the same marks for ioredis's watches as they do for their own clients.
- [1332 A waiter's hangup hid behind its pipeline at a gateway](../1332-a-waiters-hangup-hid-behind-its-pipeline-at-a-gateway.md). A gateway reads a blocked client's input to its end.
- [1333 A pipeline's reads ran out of order](../1333-a-pipelines-reads-ran-out-of-order.md). When a gateway sends a read again, it sends the later reads of that slot again too.
- [1334 A repeat ran after a pause of the gateway](../1334-a-repeat-ran-after-a-pause-of-the-gateway.md). After a pause, a gateway looks for hangups before it takes new writes.
- [1335 A long pipeline got round a gateway's guards](../1335-a-long-pipeline-got-round-a-gateways-guards.md). Once requests have waited for 50 ms, a gateway reads up to 64 MiB ahead.
- [1336 A gateway's probe did not pass a load balancer](../1336-a-gateways-probe-did-not-pass-a-load-balancer.md). A gateway no longer probes: it stops the held writes of any client that hangs up late, and answers them with errors.
- [1337 An idle worker's exit destroyed other workers' jobs](../1337-an-idle-workers-exit-destroyed-other-workers-jobs.md). A gateway's polls take links of their own, and a link is reset only for a write that has itself been held up.
- [1338 A message overtook one whose link had broken](../1338-a-message-overtook-one-whose-link-had-broken.md). After a `PUBLISH` has got `UNCERTAIN`, a gateway holds that client's next message for 1.5 s. *Replaced by [1342](../1342-a-link-follows-the-link-that-it-replaces.md).*
- [1339 A gateway's link outlasted its client's watch](../1339-a-gateways-link-outlasted-its-clients-watch.md). A broken watch on a gateway's link stops the first transaction of any newer connection, until the gateway shows that its own client is still there.
- [1340 Events ended with their node](../1340-events-ended-with-their-node.md). The subscribers to events are closed when an owner fails, unless it had said that it had sent all its events.
- [1341 A sender ended with all its witnesses](../1341-a-sender-ended-with-all-its-witnesses.md). A node assumes a gap if members on three hosts end before all others have answered it.
- [1342 A link follows the link that it replaces](../1342-a-link-follows-the-link-that-it-replaces.md). A gateway names the link of an uncertain message, and the node puts the client's next message behind that link's.
- [1343 A repeat came before the news of its timeout](../1343-a-repeat-came-before-the-news-of-its-timeout.md). Before a gateway forwards a write, it asks the kernel about the client's other connections that have the same write.
- [1344 A client's messages came from several nodes](../1344-a-clients-messages-came-from-several-nodes.md). A gateway numbers each client's messages, and a subscriber that would get one out of order is closed.
- [1348 A move restarted a blocked command's timeout](../1348-a-move-restarted-a-blocked-commands-timeout.md). A gateway sends a blocking command again with the time that is left.
- [1349 A node that was called dead went on publishing](../1349-a-node-that-was-called-dead-went-on-publishing.md). A node that hears no controller and misses most of its peers takes no messages, and "dead" is no longer taken for final.
- [1351 A lost mark is uncertain](../1351-a-lost-mark-is-uncertain.md). A transaction that may have lost its watch gets `UNCERTAIN`, since it may repeat one that was saved.
- [1352 A mark lasts until its reply arrives](../1352-a-mark-lasts-until-its-reply-arrives.md). A watch's mark is cleared only once the client's kernel has acknowledged the reply to `EXEC`.
- [1353 Watches of clients with no name](../1353-watches-of-clients-with-no-name.md). A client that names no library has its watches marked if it spells its commands in lower case, as the whole family of ioredis does.
- [1354 `LOADING` speaks for a whole node](../1354-loading-speaks-for-a-whole-node.md). A slot that is being restored or flushed answers `TRYAGAIN`, since libraries take `LOADING` to mean that the node has run nothing.
- [1355 A refusal that nobody hears closes its connection](../1355-a-refusal-that-nobody-hears-closes-its-connection.md). A connection whose replies are off is closed at the first write that is redirected, refused or uncertain.
- [1356 Which writes of a repeat are refused](../1356-which-writes-of-a-repeat-are-refused.md). In each slot, a node refuses every write of a repeated pipeline up to the last that would change its keys or its reply.
- [1357 valkey-go follows no redirection of `EXEC`](../1357-valkey-go-follows-no-redirection-of-exec.md). For valkey-go and rueidis, a transaction is judged at its first queued command with keys, so that the queued commands get its redirection.
- [1358 The first reply of a pipeline of go-redis](../1358-the-first-reply-of-a-go-redis-pipeline.md). A refusal gets its colon until some request of the pipeline has been served, since go-redis may put requests of its own first.
- [1359 A stop waits for its clients](../1359-a-stop-waits-for-its-clients.md). A node that has handed its lanes over stays until its clients have stopped coming, and for the whole limit of 6 s if go-redis is connected.
- [1362 A waiter is read to its close](../1362-a-waiter-is-read-to-its-close.md). A blocked connection is read for as long as there is room, and its wait ends with an error when there is none.
- [1363 A message counts as a write](../1363-a-message-counts-as-a-write.md). A request that has published gets `UNCERTAIN` if what it read is not confirmed in time, since its message may still be sent.
- [1365 A client times out on its oldest request](../1365-a-client-times-out-on-its-oldest-request.md). A hangup is judged by the oldest unanswered request, and a broken connection's requests run for 1.5 s at most.
- [1366 A cancelled pipeline is no timeout](../1366-a-cancelled-pipeline-is-no-timeout.md). The writes of a client that hangs up at once are remembered for 2 s at most, and a refused repeat stops the writes that build on it.
- [1367 Keepalives outlast an outage](../1367-keepalives-outlast-an-outage.md). A client is dropped only after an hour out of reach, since one that only listens would never notice.
- [1368 A last receipt at a reset](../1368-a-last-receipt-at-a-reset.md). When a connection is reset, the node asks the kernel once more whether the reply to its last `EXEC` had arrived.
- [1369 A refusal holds for the later pieces](../1369-a-refusal-holds-for-the-later-pieces.md). Once a request of redis-py has got `TRYAGAIN`, the rest of its pipeline gets the same for that slot, so that the library's repeats keep their order. *Replaced by [1374](../1374-redis-py-repeats-no-part-of-a-pipeline.md) and [1374](../1374-redis-py-repeats-no-part-of-a-pipeline.md).*
- [1372 A library that reads every reply is probed](../1372-a-library-that-reads-every-reply-is-probed.md). After any silence, nodes and gateways drop the write of redis-py, go-redis or Jedis if its connection has been closed, since those close only to give up. *Replaced by [1640](../1640-a-late-close-waits-for-its-acknowledgement.md) and [1640](../1640-a-late-close-waits-for-its-acknowledgement.md).*
- [1373 A blocked reader stays at its node](../1373-a-blocked-reader-stays-at-its-node.md). A client that waits in `XREAD $` is not redirected when its lane leaves: its node relays the read to the owner.
- [1374 redis-py repeats no part of a pipeline](../1374-redis-py-repeats-no-part-of-a-pipeline.md). A `TRYAGAIN` gets a colon if more of its pipeline may follow, so that redis-py hands it to the application and reorders nothing.
- [1375 Lettuce loses watches too](../1375-lettuce-loses-watches-too.md). Lettuce's watches get marks, and the guide's settings keep a connection closed that breaks inside a transaction.
- [1376 A hidden error hid a lost watch](../1376-a-hidden-error-hid-a-lost-watch.md). The guide's class for redis-py refuses a transaction whose connection has broken since its `WATCH`.
- [1377 A hidden timeout dropped a subscriber](../1377-a-hidden-timeout-dropped-a-subscriber.md). The guide's dialer for go-redis leaves the errors of a subscriber's connection as they are.
- [1380 A move ended as a parity left](../1380-a-move-ended-as-a-parity-left.md). A write can get `UNCERTAIN` in a planned restart, if one version of the map both ends its lane's move and replaces a stopping parity. *Replaced by [1643](../1643-a-parity-and-an-owner-change-apart.md) and [1643](../1643-a-parity-and-an-owner-change-apart.md).*
- [1457 A reply waited for TCP after an outage](../1457-a-reply-waited-for-tcp-after-an-outage.md). The blocked clients that heard nothing after a cut were waiting for TCP's next resend, and a bound on that wait had to be undone, since it lost replies. *Open.*
- [1500 Logins took turns at a busy gateway](../1500-logins-took-turns-at-a-busy-gateway.md). All clients that wait for a login or for the map are now woken together, and share the outcome.
- [1502 A message to all members left a newcomer out](../1502-a-message-to-all-members-left-a-newcomer-out.md). A node that has lately sent a message to every member tells each new member of a gap.
- [1503 A dead client's watch refused transactions for an hour](../1503-a-dead-clients-watch-refused-transactions-for-an-hour.md). A watch whose client is not heard of counts for two minutes, or for 10 s against a transaction with its own watch. *Replaced by [1681](../1681-what-clears-a-transaction-of-a-left-watch.md).*
- [1504 A flush did not break a watch that was left behind](../1504-a-flush-did-not-break-a-watch-that-was-left-behind.md). A transaction now compares the keys of the watches that it may have left, just as it does its own.
- [1505 Clients that waited for the cluster were displaced](../1505-clients-that-waited-for-the-cluster-were-displaced.md). A gateway displaces no client while it is finding out whether that needs a password.
- [1506 A divided transaction sorted its messages by slot](../1506-a-divided-transaction-sorted-its-messages-by-slot.md). If dividing a transaction would reorder its messages, they follow all its writes.
- [1507 Stopping drained hosts closed every subscriber](../1507-stopping-drained-hosts-closed-every-subscriber.md). Drained nodes are no witnesses, and so count as one host between them.
- [1550 A long write of a half-closed client](../1550-a-long-write-of-a-half-closed-client.md). A long write now runs to its end whatever its client's connection looks like, and a long read ends with an error in place of a close.
- [1641 The start of a late pipeline ran](../1641-the-start-of-a-late-pipeline-ran.md). A node reads on while a write waits for its probe, since the close is behind all of the pipeline.
- [1642 A stopping node passes its readers on](../1642-a-stopping-node-passes-its-readers-on.md). Before a node redirects a blocked `XREAD $` in a planned stop, it sends the next node the ids that `$` stood for.
- [1643 A parity and an owner change apart](../1643-a-parity-and-an-owner-change-apart.md). A planned change of a lane's owner and the handover of a parity of its stripe no longer come close together, in either order.
- [1644 A mark lasts from its loss](../1644-a-mark-lasts-from-its-loss.md). The mark of an open watch is renewed every second, so that a watch which has long been open is not lost in silence.
- [1645 Lettuce sent the rest of a `MULTI`](../1645-lettuce-sent-the-rest-of-a-multi.md). The guide's `SendOnce` fails a command that Lettuce takes for queued, if its socket has carried no `MULTI`.
- [1646 Two needless errors of redis-py](../1646-two-needless-errors-of-redis-py.md). With the guide's settings, a subscriber listens on after its gateway restarts, and a lost watch does not outlive its transaction.
- [1647 Rounds and dedicated connections, again](../1647-rounds-and-dedicated-connections-again.md). Two known issues were looked at afresh, and each new remedy would cost more than its bug. *Open.*
- [1648 A close hid behind a waiting pipeline](../1648-a-close-hid-behind-a-waiting-pipeline.md). A node reads on behind any request that is stuck, so that it sees its client time out and close.
- [1649 Nagle keeps input back too](../1649-nagle-keeps-input-back-too.md). Input that has waited for an acknowledgement is suspect only until it has run, and a slow reply no longer switches the test off.
- [1650 A reader took its twin's place](../1650-a-reader-took-its-twins-place.md). A reader that has taken its place from a stopping node is answered only once the readers that look the same have come too.
- [1651 A wait for a lock had no age](../1651-a-wait-for-a-lock-had-no-age.md). A close counts as a timeout if the first request has been stuck for 0.2 s, however lately the connection has sent anything. *Replaced by [2151](../2151-writes-behind-a-lock-run-in-order.md).*
- [1681 What clears a transaction of a left watch](../1681-what-clears-a-transaction-of-a-left-watch.md). A watch that a gateway's client has left stops a newer connection's first transaction, unless something proves that the transaction does not need it.
- [1682 A message came before its write](../1682-a-message-came-before-its-write.md). Through a gateway, a message now waits for the earlier writes of its pipeline or transaction in every slot.
- [1683 A plus skipped entries at a gateway](../1683-a-plus-skipped-entries-at-a-gateway.md). A gateway replaces the `+` of a blocking `XREAD` by 0 if its stream is empty.
- [1685 Clients were displaced while their passwords were checked](../1685-clients-were-displaced-while-their-passwords-were-checked.md). A gateway never closes a client for a wait that is its own.
- [1687 A queued UNWATCH discarded its transaction](../1687-a-queued-unwatch-discarded-its-transaction.md). A gateway now queues `UNWATCH` after `MULTI`, as Redis does.
- [1814 Waiters starved the holder of their lock](../1814-waiters-starved-the-holder-of-their-lock.md). Fourteen scripts that waited for a `COPY` of 0.5 s stretched it to 5.8 s, since each ran again every 4 ms.
- [1820 A closed pipeline was cut at its first blocking command](../1820-a-closed-pipeline-was-cut-at-its-first-blocking-command.md). If a client closed while its pipeline waited for a lock, nothing behind its first `XREAD` or `BLPOP` ran, with no fault.
- [1850 Small nodes refused reads within their limits](../1850-small-nodes-refused-reads-within-their-limits.md). A read of a stream goes on in slices when it proves long, whatever was estimated, and `DUMP` of a string has the limit of `GET`.
- [1901 A closed client's writes keep their order](../1901-a-closed-clients-writes-keep-their-order.md). Reserving a closed client's keys let its writes run in their order, but doubled and lost others, and was taken out. *Open.*
- [1903 A dead master stays in a round](../1903-a-dead-master-stays-in-a-round.md). Showing redis-py a master that had died since its sweep made its round fail, but stalled other clients, and was taken out. *Open.*
- [1904 A next transaction proves nothing](../1904-a-next-transaction-proves-nothing.md). Taking valkey-go's next transaction for proof that it has read a refusal ended the errors of `Dedicated`, and let a late write undo a saved one. *Open.*
- [1905 A starved ioredis cannot start](../1905-a-starved-ioredis-cannot-start.md). The only failure of the tests of planned operations that starved cores reproduced is ioredis timing out on its own start, as it does with Valkey. *Open.*
- [1906 A late TLS record is not tested](../1906-a-late-tls-record-is-not-tested.md). After a short outage, a late write runs if its TLS record takes several packets. *Replaced by [2150](../2150-a-guard-needs-a-fault.md).*
- [1931 A malformed EXEC left a gateway in its transaction](../1931-a-malformed-exec-left-a-gateway-in-its-transaction.md). A gateway now ends a transaction at any `EXEC`, and spoils one for a `WATCH` that a node would refuse.
- [1932 A gateway popped for a client that had gone](../1932-a-gateway-popped-for-a-client-that-had-gone.md). A blocking pop of a client that has hung up runs only if that client has acknowledged its earlier replies, and none of its requests was held up.
- [1933 An event came late after its lane had returned](../1933-an-event-came-late-after-its-lane-had-returned.md). An event is compared with the latest version that its slot has been announced in, whichever node did so.
- [1935 A proxy that loses the reply to EXEC](../1935-a-proxy-that-loses-the-reply-to-exec.md). No gateway can tell ioredis's repeat of a watched transaction from another client's, once a proxy has acknowledged the reply. *Open.*
- [1936 A transaction outwaited its left watch](../1936-a-transaction-outwaited-its-left-watch.md). A gateway keeps a left watch for as long as a transaction that came in time can still be tried. *Replaced by [2252](../2252-a-gateways-guards-need-a-fault.md).*
- [1937 A transaction with no key ran without its watch](../1937-a-transaction-with-no-key-ran-without-its-watch.md). A node looks for a lost watch in the slot that a script turns out to use, but a transaction that uses no key is still not checked. *Open.*
- [1938 A gateway forgot a script whose first run failed](../1938-a-gateway-forgot-a-script-whose-first-run-failed.md). A gateway keeps each script of a transaction that has compiled, whatever it has returned.
- [1939 Events ended with their owner while no controller ran](../1939-events-ended-with-their-owner-while-no-controller-ran.md). A node's own link to an owner now shows its silence too.
- [1940 A blocked subscriber got no messages](../1940-a-blocked-subscriber-got-no-messages.md). A gateway passes messages on while their client waits in a blocking command.
- [1941 A stopping gateway cut a pipeline between two pieces](../1941-a-stopping-gateway-cut-a-pipeline-between-two-pieces.md). After a long piece of a pipeline, a stopping gateway keeps its last replies back until the client has been quiet for 50 ms.
- [1942 A gateway cannot count keys while slots keep moving](../1942-a-gateway-cannot-count-keys-while-slots-keep-moving.md). `DBSIZE` and `FLUSHDB` still fail at a gateway during a reshape, but `DBSIZE` now names the cause. *Open.*
- [1944 Retired stripes counted towards the witnesses](../1944-retired-stripes-counted-towards-the-witnesses.md). The number of witnesses now follows only from the stripes that are in use.
- [1945 A silence was told only once](../1945-a-silence-was-told-only-once.md). A sender that the map calls silent makes another gap when its link fails.
- [1946 BullMQ takes an uncertain completion for a failure](../1946-bullmq-takes-an-uncertain-completion-for-a-failure.md). The `completed` events that BullMQ missed through a gateway were never written, since the library had failed those jobs.
- [1961 A cache outlasted a switch](../1961-a-cache-outlasted-a-switch.md). A node now drops its clients' caches when a reshape closes one of its lanes, and not only when it hears of the switch.
- [2052 A dark sender's gap was never told](../2052-a-dark-senders-gap-was-never-told.md). A witness now tells of a gap once the sender has been out of its reach for 3 s, whatever the map says.
- [2053 A deaf subscriber stayed open while a link was down](../2053-a-deaf-subscriber-stayed-open-while-a-link-was-down.md). A subscription that a living home could not be told of is now closed within 3 s of its answer.
- [2062 A probe timed the gateway, and not the network](../2062-a-probe-timed-the-gateway.md). A gateway's probe now goes on while the socket has unread input, since its new core reads only a little in each turn.
- [2063 A hidden PUBLISH loses its place in its pipeline](../2063-a-hidden-publish-loses-its-place.md). A script that is rolled back for publishing unannounced can be overtaken by a later publisher of the same pipeline, with no fault.
- [2064 Lettuce's package resends out of order](../2064-lettuces-package-resends-out-of-order.md). After a reset, one thread's asynchronous calls on one key can run in another order, so that an acknowledged `SET` is undone by an earlier one.
- [2401 A node that was short of buffers read all its input again](../2401-a-full-node-read-all-its-input-again.md). To choose which arriving requests to refuse, a node went over every word that any client had sent so far, in one turn.
- [2801 A gateway claims the keys that a client has left](../2801-a-gateway-claims-the-keys-that-a-client-has-left.md). When a client hangs up behind a long request, every key that it has yet to write is claimed at its node, wherever the write itself still is.
- [2802 A repeat tells of a gap](../2802-a-repeat-tells-of-a-gap.md). A receipt keeps the channels on which its request has published, and a repeat closes their subscribers before it is answered.
- [2902 Freeing a script's long strings took one turn](../2902-freeing-long-strings-took-one-turn.md). A script that had made hundreds of long strings freed them all in one turn of 58 to 87 ms.
- [3302 Patterns pay for what they do](../3302-patterns-pay-for-what-they-do.md). Matching one message against a node's patterns could take a turn of 90 ms. It is now charged for its real work, against a fifth of the old bound.
- [3402 A zone took a sender and its witnesses](../3402-a-zone-took-a-sender-and-its-witnesses.md). A member that has been silent for 3 s now counts as ended, where a node counts the hosts that could have hidden a gap.
- [3502 Three attacks by crowds](../3502-three-attacks-by-crowds.md). The fuzzer's seeds 0, 4 and 6, which [had become known bugs](../3405-what-the-whole-suite-found.md), are strict tests again. `tools/hostile/tests/crowds.rs` has their attacks in a form that no new command can shift.
- [3504 Links return to their hubs](../3504-links-return-to-their-hubs.md). A far link closes its own socket after 20 s, at an idle moment, and its next message tries a hub again.
- [3505 A lost probe passed for an answer](../3505-a-lost-probe-passed-for-an-answer.md). A client that has hung up on a held write counts as still there only once its kernel has acknowledged the probe.
- [3550 A former owner asks for the cut](../3550-a-former-owner-asks-for-the-cut.md). A planned move no longer calls a write uncertain that the next owner has saved. The former owner asks where the cut fell.
- [3920 A held watch is answered within a second](../3920-a-held-watch-is-answered-within-a-second.md). An owner holds new watches for 0.7 s after the open ones have ended, and a lane that holds them keeps its turn to be given back. Two narrower cases stay open. *Open.*
- [4001 A write that was left at a front undid a later one](../4001-a-write-left-at-a-front.md). A write that a front had forwarded ran after its client had left and written again.
- [4002 A request passed one that a front had redirected](../4002-a-request-passed-one-that-a-front-had-redirected.md). Once a front has redirected a request, that connection's reads of the lane follow it.
- [4003 A forwarded read lost its session](../4003-a-forwarded-read-lost-its-session.md). A front forwards no read of a client that is in `OPTOUT`, or has asked for `NO-TOUCH`.
- [4004 A closed client's writes trickled through a front](../4004-a-closed-client-s-writes-trickled-through-a-front.md). A pipeline went through a front at one write in each round trip, and undid later writes for seconds.
- [4005 A front reused an old reply](../4005-a-front-reused-an-old-reply.md). A reply now answers only the equal reads that directly follow its request.
- [4006 A search at another front found nothing](../4006-a-search-at-another-front-found-nothing.md). Every front forwards a search for the hot slot's tag.
- [4007 Replies to fronts had no bound](../4007-replies-to-fronts-had-no-bound.md). An owner queues a long reply for a front only while under 4 MiB is on its way to all of them.
- [4008 A full owner cut off its fronts' clients](../4008-a-full-owner-cut-off-its-fronts-clients.md). Batches no longer count towards `--max-clients`.
- [4009 A long value's readers went back and forth](../4009-a-long-value-s-readers-went-back-and-forth.md). A read whose reply no front could carry does not count towards a crowd.
- [4010 A paused gateway ran the writes that had been given up](../4010-a-paused-gateway-ran-abandoned-writes.md). Before a gateway runs a connection's first input, or its first after a pause, it asks the kernel whether the client has gone.
- [4011 A node with no map dropped writes in silence](../4011-a-node-with-no-map-dropped-writes-in-silence.md). A connection whose replies are off is closed at any refusal of a write, whoever has made it.
- [4021 A left pipeline had no claims](../4021-a-left-pipeline-had-no-claims.md). A pipeline that was given up early, or that was merely slow, undid later writes.
- [4022 Claims knew only the keys that were named](../4022-claims-knew-only-named-keys.md). A left flush or script undid later writes, and a later long script passed a left write.
- [4023 A closed client's pipeline was cut off](../4023-a-closed-client-s-pipeline-was-cut-off.md). A pipeline with a write now runs to its end, however long ago its client has closed.
- [4024 A lost handshake passed for a working path](../4024-a-lost-handshake-passed-for-a-working-path.md). No close ends a doubt before the first look at a connection's counts of packets.
- [4025 A lost acknowledgement passed for a live client](../4025-a-lost-acknowledgement-passed-for-a-live-client.md). This bug is open. Its fix was built, harmed live clients, and was undone.
- [4026 A gateway's last try outlived its client](../4026-a-gateway-s-last-try-outlived-its-client.md). A write whose client has given up is stopped 0.1 s after its first try, and a node runs nothing of a link that has been reset.
- [4027 A killed client's write ran late](../4027-a-killed-client-s-write-ran-late.md). A gateway stops the writes of a client that it closes.
- [4028 A returning node redirected by an old map](../4028-a-returning-node-redirected-by-an-old-map.md). A node that may be taking a lane back asks the heir for any later map, before it sends a request there.
- [4029 A ticket hid a gateway's write from the guards](../4029-a-ticket-hid-a-gateway-s-write-from-the-guards.md). The guards now judge the command behind a ticket.
- [4030 Two late writes that leave no trace](../4030-two-late-writes-that-leave-no-trace.md). k4 and k5 have no fix that leaves healthy clients alone. A ticket cures both.
- [4031 A dead front was shown for ever](../4031-a-dead-front-was-shown-for-ever.md). A node shows a client the owner of a hot slot, if it cannot reach that client's front.
- [4032 A cut did not count as an absence](../4032-a-cut-did-not-count-as-an-absence.md). A node that has been cut off redirects no `WATCH` of go-redis for 2 s, as after a start or a pause.
- [4033 A write that changed nothing got no `ASK`](../4033-a-write-that-changed-nothing-got-no-ask.md). A command that may write is refused on a connection that is older than its lane's return, whatever it would change.
- [4034 An answer to `ASK` had a digest for its script](../4034-an-answer-to-ask-had-a-digest.md). A transaction's fingerprint has a script's digest, whether the script came as text or not.
- [4035 A lone left write was in no line](../4035-a-lone-left-write-was-in-no-line.md). A gateway claims the key of a lone write too, if its client hangs up on it behind a claim or a long request.
- [4036 A closed client's write was dropped in a move](../4036-a-closed-client-s-write-was-dropped-in-a-move.md). A gateway tries a closed client's write again for 0.2 s, unless it has had claims or has waited for a long request.
- [4102 A receipt gave a link several replies](../4102-a-receipt-gave-a-link-several-replies.md). A limited user could forge the replies of a gateway's other clients, and its map.
- [4103 A receipt passed for a refusal](../4103-a-receipt-passed-for-a-refusal.md). A script's error differed between a node and a gateway, and one that began with `NOSCRIPT` ended the gateway.
- [4104 Any user closed every subscriber](../4104-any-user-closed-every-subscriber.md). `GATEWAY GAP` asked for the right to `PUBLISH`, but not for a channel.
- [4105 One user spoiled the receipts of all](../4105-one-user-spoiled-the-receipts-of-all.md). A flood of numbers from the future filled a table for good, and then pushed the floor ahead of the clock.
- [4106 A reused ticket corrupted a lane](../4106-a-reused-ticket-corrupted-a-lane.md). A merge gave one ticket a note and a receipt, and compaction then repointed the wrong one.
- [4107 A late reply was old at once](../4107-a-late-reply-was-old-at-once.md). A long reply was dated by its number, so that of a pop which had waited 10 s was dropped as it was saved.
- [4108 A note came back](../4108-a-note-came-back.md). The note of a blocked pop outlived its fence and its receipt, so that the pop ran late, or twice.
- [4109 A split multiplied receipts](../4109-a-split-multiplied-receipts.md). Every target got every receipt, so a split by six overfilled tables that had been a third full.
- [4110 A repeat lacked its script](../4110-a-repeat-lacked-its-script.md). The repeat of a transaction got `[NOSCRIPT]` or null, though it had run.
- [4111 A gateway gave tickets to the wrong parts](../4111-a-gateway-gave-tickets-to-the-wrong-parts.md). A blocked read kept its ticket, while a share that only read and a transaction with `PUBSUB` had none.
- [4112 A ticket had no bound](../4112-a-ticket-had-no-bound.md). A ticket could name millions of watches, and a gateway copied them for each slot.
- [4113 A refused settlement skipped a share](../4113-a-refused-settlement-skipped-a-share.md). After a refused `SETTLE` or `EXEC`, a batch skipped every request with no key, `SHARE` and `STAMP` among them.
- [4114 A successor walked all sessions](../4114-a-successor-walked-all-sessions.md). `GATEWAY SUCCEED` looked through every client, and was timed as a cheap request.
- [4115 `MEMORY STATS` showed names](../4115-memory-stats-showed-names.md). Its prefixes showed a limited user the beginnings of other users' keys.
- [4116 The slow log kept passwords](../4116-the-slow-log-kept-passwords.md). `ACL SETUSER`, `CONFIG SET requirepass` and a nested `ONCE` were logged whole.
- [4117 A repeat left its connection unchanged](../4117-a-repeat-left-its-connection-unchanged.md). A repeated transaction said that it had subscribed, and a repeated read was not tracked.
- [4118 A floor named a number that it refused](../4118-a-floor-named-a-number-that-it-refused.md). After a clock had been a day fast, a flush left a lane that took no ticket at all.
- [4119 A full table forgot a waiter](../4119-a-full-table-forgot-a-waiter.md). Beside thousands of clients, the floor passed a blocked pop before its first note.
- [4121 Tickets went by the controller's clock](../4121-tickets-went-by-the-controllers-clock.md). With no backup no node reported its clock, so an accepted loss shut tickets out by the controller's own.
- [4122 A refusal read as a conflict](../4122-a-refusal-read-as-a-conflict.md). Through a gateway, a watched transaction got null for `NOREPLICAS`, so its program spun.
- [4123 A try with no ticket could not be settled](../4123-a-try-with-no-ticket-could-not-be-settled.md). After `NOREPLICAS` a gateway tried each write with no ticket, and a crash then made it `UNCERTAIN`.
- [4124 A shortened pop never passed `ASK`](../4124-a-shortened-pop-never-passed-ask.md). A gateway shortened a pop's timeout in each try, and a node lets only the same bytes through after its `ASK`.
- [4127 Each user has a floor](../4127-each-user-has-a-floor.md). Forgetting a user's receipt raised the floor of all, so one user could hold that at the present, or send it ahead through a reshape.
- [4128 A sample missed the hog](../4128-a-sample-missed-the-hog.md). Users' shares of the long replies were judged by 64 buckets, which seldom held the eight huge replies that filled the budget.
- [4129 A new refusal ended an old gateway](../4129-a-new-refusal-ended-an-old-gateway.md). The `NOSCRIPT` that [4110](../4110-a-repeat-lacked-its-script.md) gave a whole transaction met the crash of [4103](../4103-a-receipt-passed-for-a-refusal.md) in a gateway of 0.4.0.
- [4130 A gap closed unrelated patterns](../4130-a-gap-closed-unrelated-patterns.md). A user with the one channel `lobby` could have the subscribers to `*:alerts` and `lobby-admin:*` closed.
- [4131 A table with room forgot young receipts](../4131-a-table-with-room-forgot-young-receipts.md). A bucket reused slots that were under the floor before it tried to grow, and a reshape gives every target its source's floor.
- [4140 A gateway lent one user's floor to all](../4140-a-gateway-lent-one-users-floor-to-all.md). One write of a user whose floor was 140 s ahead gave that lead to every user's tickets at its node.
- [4141 A withdrawn password blinded a gateway](../4141-a-withdrawn-password-blinded-a-gateway.md). After a change of password, one open client of the old one kept a gateway from the map in a failover.
- [4142 A pop outlived its timeout at a frozen node](../4142-a-pop-outlived-its-timeout-at-a-frozen-node.md). With no controller and a frozen node, a gateway gave no reply in a minute to a blocking command with a timeout of a second.
- [4200 A fork deleted keys of other slots](../4200-a-fork-deleted-other-slots-keys.md). **Found by** scripts8-1. A long script added keys while another client wrote keys of the next slot that had just expired. Over 4,400 of 5,000 confirmed keys were gone.
- [4201 Lua freed the object of a method](../4201-lua-freed-the-object-of-a-method.md). **Found by** scripts8-2. 300,000 items of worth 1 added up to 299,958, and that was saved.
- [4202 One gate to a key](../4202-one-gate-to-a-key.md). **Found by** scripts8-7. Between `cut-over` and `import --finish`, the source never got some writes of a long script. A set that a script had prolonged was left with one member, and with a list the slot was closed for good.
- [4204 A key's `expired` came after its `set`](../4204-expired-after-set.md). **Found by** scripts8-4. A long script wrote keys that had expired and were not yet reclaimed. A subscriber got `set` and then `expired` for living keys.
- [4205 A commit panicked if a tracking client had left](../4205-a-tracker-left-during-a-script.md). **Found by** scripts8-12. The only client with `CLIENT TRACKING BCAST` left while a long script read 50,000 keys. The script got `UNCERTAIN`, and its message was never published.
- [4207 Two long scripts of one lane blocked each other](../4207-two-scripts-in-one-lane.md). **Found by** scripts8-3. After the first script's answer, a `GET` in its slot waited 22 s, and a `SET` in a third slot 10 s.
- [4208 A frozen client kept its snapshot](../4208-a-frozen-client-kept-its-snapshot.md). **Found by** scripts8-9. A client stopped reading while its long script ran. Some megabytes later, the lane's writes and scans got no answer, and its keys no longer expired.
- [4209 With no controller, a journal kept its slot unreadable](../4209-a-journal-with-no-controller.md). **Found by** scripts8-8. A parity died under a journal while no controller ran. A `GET` in the slot got no answer in 30 s.
- [4210 A journal waited for the rebuild](../4210-a-journal-waited-for-the-rebuild.md). **Found by** k78. An owner died just after a long script, with no spare host and slow repairs. The slot was refused for over 40 s. [3403](../3403-reading-through-a-journal.md#limits) had left the cause open.
- [4211 A request that met many absent pages never ended](../4211-many-absent-pages.md). **Found by** core8-4. After a death, a script that read 10,000 keys got only `TRYAGAIN`. So did a `ZADD` of 1,000 members.
- [4212 The messages of a long script held its node](../4212-the-messages-of-a-long-script.md). **Found by** scripts8-5. A script with 1.4 million events made a `PING` wait 450 ms, and one with 500,000 messages had its node declared cut off.
- [4213 A step of a journal rewrote hundreds of megabytes](../4213-short-items-beside-long-ones.md). **Found by** scripts8-10 and core9-3. A script that added 200 short fields to a hash of values of 1 MB was refused. With 500 fields it was confirmed, and its journal could never be applied.
- [4221 Three leads on long scripts](../4221-three-leads-on-long-scripts.md). **Found by** the leads of scripts8.
- [4222 A neighbour starved a script](../4222-a-neighbour-starved-a-script.md). **Found by** scripts9-1 and scripts9-2, as new with [4206](../4206-nothing-waits-for-a-snapshot.md). Beside 80 writes of 200 KB a second in another slot, a script of 0.5 s never ended. An endless one was never stopped for time, since no try lasted long enough.
- [4223 Two more bugs of these fixes](../4223-two-more-bugs-of-these-fixes.md). **Found by** scripts9-3 and scripts9-4.
- [4410 Workers that uWSGI had forked shared one id](../4410-forked-workers-shared-an-id.md). Under uWSGI, 0.1% to 0.5% of confirmed increments were missing, with no fault. Found by packages8-1.
- [4411 A write passed an earlier `FLUSHALL`](../4411-a-write-passed-a-flush.md). `GET`, `INCR`, `FLUSHALL`, `SET ada` all succeeded, and `ada` was gone. Found by packages8-2.
- [4412 A pop that was given up took a later job](../4412-a-given-up-pop-took-a-later-job.md). `BLPOP` ended as uncertain, and the same client's later `RPUSH` vanished. Found by packages8-3.
- [4413 go-redis's full duplex sent writes with no ticket](../4413-full-duplex-had-no-tickets.md). After lost replies, a counter was 20 too high. Found by packages8-4.
- [4414 A repeat ran again as another user](../4414-a-repeat-ran-as-another-user.md). After credentials had passed to another user, one `INCR` left 2. Found by packages8-5.
- [4415 go-redis reported a transaction that had run as a conflict](../4415-a-transaction-that-ran-was-a-conflict.md). The usual loop added the gold three times. Found by packages8-6.
- [4416 go-redis published twice](../4416-go-redis-published-twice.md). After a lost reply, a subscriber heard one `Publish` twice. Found by packages8-7.
- [4417 ioredis swapped writes to one key in a drain](../4417-ioredis-swapped-writes-in-a-drain.md). Lists of 35,000 pushes were out of order in three to nine places. Found by packages8-8.
- [4418 ioredis ran a transaction without its watch in another slot](../4418-ioredis-dropped-a-watch-of-another-slot.md). The watched key changed, and `EXEC` ran. Found by packages8-9.
- [4419 Two ways to a client gave no tickets](../4419-two-ways-to-a-client-gave-no-tickets.md). One `INCR` left 2, through `new Redis.Cluster` and through Lettuce's `connectPubSub()`. Found by packages8-10.
- [4420 valkey-go's `MSetNX` set some of its keys](../4420-msetnx-set-some-keys.md). At a gateway, one key existed, and the other was set all the same. Found by packages8-11.
- [4421 A drain deadlocked go-redis's automatic pipeline](../4421-a-drain-deadlocked-an-automatic-pipeline.md). Most of 50 callers never returned after one `MOVED`. Found by packages8-12.
- [4422 A try could wait for ever](../4422-a-try-waited-for-ever.md). Jedis's `SET` of 200 KB to a silent host, and valkey-go's `BLPOP` at a frozen node, never returned. Nor did a pop with no timeout, in any package. Found by packages8-13.
- [4423 Deep pipelines took quadratic time](../4423-deep-pipelines-took-quadratic-time.md). Pipelines that the libraries finish in seconds took minutes, in Go, ioredis and Lettuce. Found by packages8-14.
- [4424 Cancelled calls never read the map](../4424-cancelled-calls-never-read-the-map.md). With asyncio and a timeout of 0.5 s, a silent host's keys never came back. Found by packages8-15.
- [4425 Lettuce asked only its seeds for the map](../4425-lettuce-asked-only-its-seeds.md). Once the seeds were dead or replaced, the next failover was never learnt. Found by packages8-16.
- [4426 redis-py's script before a later command always failed](../4426-a-script-before-a-later-command-always-failed.md). The script got `TRYAGAIN:` in 20 of 20 pipelines. Found by packages8-17.
- [4427 ioredis and Lettuce could not send what took over 2 s](../4427-a-slow-upload-never-ended.md). 8 MB at 20 Mbit/s ended as uncertain. Found by packages8-18.
- [4428 Another caller's deadline tore an `MSET`](../4428-a-fence-tore-a-divided-write.md). At a gateway, an `MSET` ended as uncertain after 30 s, with some of its keys written. Found by packages8-19.
- [4429 A waiting worker got `MOVED` in its second drain](../4429-a-worker-got-moved-in-its-second-drain.md). `BLPOP jobs 0` raised an error if two drains were over 30 s apart. Found by packages8-20.
- [4430 A full pool ended a write as uncertain](../4430-a-full-pool-ended-a-write-in-doubt.md). In a cut of 3 s, go-redis gave `ErrUncertain` after 2.1 s. Found by packages8-21.
- [4431 The packages took a script's own error for a refusal](../4431-a-scripts-error-was-taken-for-a-refusal.md). A script whose error began with `SUPERSEDED` ran about 130 times. Found by packages8-22.
- [4432 redis-py's `XREADGROUP` failed with an unrelated node](../4432-xreadgroup-failed-with-another-node.md). It raised a connection error, though its owner lived. Found by packages8-23.
- [4433 Two writes to one key swapped places after lost replies](../4433-two-writes-swapped-after-lost-replies.md). It was suspected, and 10,000 pipelines had not shown it. Scripted servers show it each time. Found by k36.
- [4434 The next `npm install` broke the package for ioredis](../4434-npm-install-broke-the-package.md). The application could no longer find ioredis. Found by studio8-7.
- [4435 Closing an idle BullMQ worker reported `UNCERTAIN`](../4435-closing-a-worker-was-uncertain.md). Each `close()` emitted an error. Found by studio8-8.
- [4436 A pop passed the write that it waited for](../4436-a-pop-passed-the-write-that-it-awaited.md). `LLEN jobs`, `RPUSH jobs`, `BLPOP result` timed out, and two scripts' messages swapped. Found by clients9-3.
- [4437 A read of another node's key dropped the watch](../4437-a-read-elsewhere-dropped-the-watch.md). redis-py's `transaction()` met conflicts for ever, with no other writer. Found by clients9-4.
- [4438 A read of over 2 s never ended](../4438-a-slow-read-never-ended.md). An `EVAL_RO` of 3.5 s was sent again every 2 s, and ended as uncertain. Found by clients9-5.
- [4439 A transaction of ioredis lacked its defined script](../4439-a-transaction-lacked-its-defined-script.md). After a restart, thousands of purchases took the gold and got `NOSCRIPT` for the item. Found by clients9-6.
- [4440 The packages tried an import's `LOADING` for 30 s](../4440-the-packages-sat-out-an-import.md). The guide's loop for two clusters stalled every call at `go-back`. Found by operator9-1.
- [4441 A bad argument tore a pipeline of redis-py](../4441-a-bad-argument-tore-a-pipeline.md). The pipeline raised `DataError`, which means that nothing was sent, after its first stage had run. Found by packages8's leads.
- [4450 redis-py's clients of one pool overflowed the stack](../4450-clients-of-one-pool-overflowed-the-stack.md). After 1,000 clients on one pool with a provider of credentials, each new connection raised `RecursionError`. Found by packages9-4.
- [4451 ioredis never sent a lost script again](../4451-ioredis-never-sent-a-lost-script-again.md). After `SCRIPT FLUSH`, a defined script with a later command of its key got `TRYAGAIN:` in 20 of 20 pipelines. Found by packages9-1.
- [4452 A write behind a pop gave up](../4452-a-write-behind-a-pop-gave-up.md). With ioredis and Lettuce, a write behind `BLPOP 0` ended as uncertain, and never ran, if the job took over 64 s. Found by packages9-2.
- [4453 A pipeline's commands with no key went to random nodes](../4453-commands-with-no-key-went-to-random-nodes.md). Five scripts that named no key ran out of order in 19 of 20 pipelines of ioredis, and in 11 of 20 of redis-py. `SCRIPT LOAD` and `EVALSHA` gave `NOSCRIPT` with ioredis and valkey-go. Found by packages9-3.
- [4454 A write behind a pop outlived its ticket](../4454-a-write-behind-a-pop-outlived-its-ticket.md). A redis-py pipeline of `BLPOP 0` and `INCR` got `UNCERTAIN forgotten` for the write, when the job took 165 s. Found by packages9-2.
- [4455 A pop after the application's own AUTH gave up](../4455-a-pop-after-auth-gave-up.md). After an `AUTH` as another user, ioredis's `BLPOP 0` ended as uncertain within 40 s, with no fault. Found by packages9-2. redis-py's did the same.
- [4510 A crowd of patterns](../4510-a-crowd-of-patterns.md). The homes are worked out once for each map, and subscriptions that wait together share their questions.
- [4511 Subscribers of a node that was cut off](../4511-subscribers-of-a-node-that-was-cut-off.md). A node closes its subscribers once it has been cut off for 3 s.
- [4512 A zone died with its messages](../4512-a-zone-died-with-its-messages.md). A member whose link has been silent for 3 s counts as ended, whatever the map says.
- [4513 ioredis heard shard channels twice](../4513-ioredis-heard-shard-channels-twice.md). A node ends the shard subscriptions of ioredis's own subscriber connections when their slot leaves.
- [4514 SPUBLISH counted nobody](../4514-spublish-counted-nobody.md). `SPUBLISH` also counts each other node that has subscribers to the channel.
- [4515 PUBSUB at a gateway](../4515-pubsub-at-a-gateway.md). A gateway asks every master for `PUBSUB`, and adds the answers up.
- [4519 Events of fields that expire](../4519-events-of-fields-that-expire.md). The commands that give fields an expiry name their own events.
- [4521 An older ioredis went deaf when its slot moved](../4521-an-older-ioredis-went-deaf-when-its-slot-moved.md). A shard subscriber of ioredis before 6.2 is closed when its slot leaves.
- [4603 Fresh pages for a crowd of subscribers](../4603-fresh-pages-for-a-crowd-of-subscribers.md). A turn's budget for delivering messages now counts the buffers that it allocates, and not only the bytes that it copies.
- [4701 Crowds that write and close at a gateway](../4701-crowds-that-write-and-close-at-a-gateway.md). Since [4020](../4020-one-rule-at-every-hangup.md), a gateway drops unconfirmed writes of such crowds with no fault. Release 0.4.0 passes both loads.
- [4901 The storm of subscribers](../4901-the-storm-of-subscribers.md). A stalled node no longer closes subscribers that have missed nothing, and no closing or stall starts a round of questions that finds the next stall.
- [4902 Two owners' messages crossed](../4902-two-owners-messages-crossed.md). A subscriber is closed in place of getting a former owner's message behind one of the next owner's.
- [4903 A burst closed subscribers that read](../4903-a-burst-closed-subscribers-that-read.md). A burst now waits for a node that it has stalled. To wait longer for a slow subscriber was tried and undone, so that one is still closed after 2 s. *Open.*
- [4905 A gateway's client publishes past a silent node](../4905-a-gateway-s-client-publishes-past-a-silent-node.md). A subscription that is made while a node is called silent can miss that node's messages, and get a later one of the same client from another node. *Open.*
- [4906 A node that was called dead left a subscriber out](../4906-a-node-that-was-called-dead-left-a-subscriber-out.md). A subscriber that a dead member never heard of is closed when that member leaves the map.
- [5051 A crowd that closed held up itself](../5051-a-crowd-that-closed-held-up-itself.md). A wait for other clients' claims no longer makes a pipeline slow.
- [5052 A crowd behind one claim lost writes](../5052-a-crowd-behind-one-claim-lost-writes.md). A crowd that waits for one key's claim is no overload, and its writes all run.
- [5053 A claim on all keys gives way](../5053-a-claim-on-all-keys-gives-way.md). A left flush or script with no key holds up other writes for 0.5 s at most, and is then refused only if it would undo one.
- [5054 Slowness was taken for a fault](../5054-slowness-was-taken-for-a-fault.md). A pipeline that advances is no fault, at a node or a gateway.
- [5056 Withdrawn passwords delayed a failover](../5056-withdrawn-passwords-delayed-a-failover.md). A gateway reads the map with the login that last did so. If that is refused, it tries all the others at once.
- [5057 A refused `WATCH` stayed in force](../5057-a-refused-watch-stayed-in-force.md). A connection's only `WATCH` ends if its reply turns into an error.
- [5060 A left write waited for a stranger's claim](../5060-a-left-write-waited-for-a-stranger-s-claim.md). A client that has hung up waits only 10 ms for other clients' claims.
- [5061 A full node let a left write run late](../5061-a-full-node-let-a-left-write-run-late.md). A claim that fails stops its client's writes, whatever the reason.
- [5062 A crowd passed the pipeline that it waited for](../5062-a-crowd-passed-the-pipeline-it-waited-for.md). Only a client that can read no reply passes a crowd of agents, and never the first of them.
- [5063 A left flush outlived its claims](../5063-a-left-flush-outlived-its-claims.md). A gateway stops a left flush or script with no key once any slot has moved, or any of its claims has ended.
- [5101 Writes that were left unread at a front did not run](../5101-unread-writes-at-a-front.md). A client that wrote and closed, or had its replies off, lost its writes while others read a key of their slot.
- [5102 A round over all masters found a hot key twice](../5102-a-round-found-a-hot-key-twice.md). `KEYS` for a hot slot's tag, at every master, gave each key once for each front and once for the owner.
- [5103 A subscriber at a front heard no events](../5103-no-events-at-a-front.md). A client that subscribed where its map showed a key heard 0 of that key's 10 events, and `SPUBLISH` did not count it.
- [5104 An owner of 0.4.0 steered writes to new fronts](../5104-an-old-owner-steered-writes-to-new-fronts.md). In the upgrade, go-redis gave its program `MOVED` for 1 to 12 of 1,750 calls on a hot slot.
- [5110 valkey-go swapped two writes](../5110-valkey-go-swapped-two-writes.md). A try with two commands of one slot now goes to each node's own client, which follows no redirection.
- [5111 The packages' order rested on the right to run scripts](../5111-a-stand-in-needs-no-scripts.md). A node now takes the stand-in from any user who may write its key, and answers it with no Lua.
- [5112 A call behind a long pop ended as uncertain](../5112-the-calls-behind-a-pop-are-settled.md). After each wait of a pop, the calls that were sent with it are settled, and take new numbers.
- [5113 A repeated pop passed the write that it awaited](../5113-a-repeated-pop-passed-a-write.md). The rule that a pop or a script passes no earlier call now holds for repeats too.
- [5114 A write ran twice after the application's own login](../5114-a-repeat-ran-after-a-login.md). Every package now notes each way to log in, and repeats no write in doubt after another user's.
- [5115 A given-up pop took the job of a script that names no key](../5115-a-script-with-no-key-left-a-pop-open.md). Before such a script, a package now shuts out every given-up call that its fence would miss.
- [5116 ioredis sent no reset with TLS](../5116-ioredis-sent-no-reset-with-tls.md). A flush that was given up in a cut arrived afterwards, and deleted a confirmed write.
- [5118 A message behind a long pop was not sent](../5118-a-message-behind-a-pop-was-not-sent.md). A pop with no timeout is not sent again while a message waits behind it.
- [5119 One node of a host could not hand over](../5119-one-node-of-a-host-could-not-hand-over.md). A stopping node's heir is now the best node of another host.
- [5120 A lane's next owner held requests while a watch kept the lane](../5120-a-next-owner-held-requests-for-a-watch.md). It now holds a request for 0.5 s at most, and then redirects it.
- [5121 valkey-go's second map kept a closed node](../5121-valkey-go-kept-a-closed-node.md). A pipeline's message was uncertain, and never sent, long after a drain.
- [5123 A divided write grew old behind a pop](../5123-a-divided-write-grew-old-behind-a-pop.md). A write that no stand-in can settle is now numbered and sent once the pop before it has ended.
- [5124 A held call of ioredis lost patience behind a pop](../5124-a-held-call-lost-patience-behind-a-pop.md). A call now has as much time as the calls that it is held behind.
- [5125 One ticket ends the guard of its connection](../5125-one-ticket-ends-the-guard-of-its-connection.md). After one `ONCE`, a late write with no ticket on that connection runs, and can undo a later one. *Open.*
- [5158 Strangers took all of a gateway's files](../5158-strangers-took-a-gateways-files.md). **Found by** fronts8-14. With a limit of 4,096 files and 4,200 silent connections, nobody could log in, and clients that had done so got `CLUSTERDOWN`.
- [5159 A pop that was refused for its closed connection left a receipt](../5159-a-refused-pop-left-a-receipt.md). **Found by** seed 7700057, in which a living worker got `ERR nothing was popped, since this connection was closed`.
- [5161 redis-py shut its socket down before the reset](../5161-redis-py-shut-down-before-its-reset.md). **Found by** the scene `a_silent_connection_is_reset`, once, in a full run of CI.
