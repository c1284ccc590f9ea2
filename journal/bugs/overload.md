# Overload: bugs

<!-- generated -->

- [266 An overdue crowd passed the fair queue](../266-an-overdue-crowd-passed-the-fair-queue.md). Costly requests are deferred however long they have waited.
- [295 Writes that queued for a minute on an overloaded network](../295-writes-that-queued-for-a-minute.md). A slow lane keeps in flight only what it can save in time.
- [336 A large write that ran in every turn](../336-a-large-write-that-ran-in-every-turn.md). A stalled lane's write asks for permits once a tick.
- [441 A large write that was never answered](../441-a-large-write-that-was-never-answered.md). A write that waits for room no longer goes back to the fair queue.
- [1330 A queue of events closed every client](../1330-a-queue-of-events-closed-every-client.md). A client is closed only for bytes that its close would free.
- [1347 A crowd queued on a gateway's shared links](../1347-a-crowd-queued-on-a-gateways-shared-links.md). Costly requests get a tenth of a shared link's time, and the rest take links of their own. *Replaced in part by [1508](../1508-each-shared-link-had-credit-for-one-more-script.md).*
- [1406 A starved crowd is an overload](../1406-a-starved-crowd-is-an-overload.md). A node is also overloaded once sixteen connections have had no request run for 1.5 s.
- [1501 A waiting worker was refused in an overload](../1501-a-waiting-worker-was-refused-in-an-overload.md). After its first round, a gateway takes `OVERLOADED` for an empty poll.
- [1508 Each shared link had credit for one more script](../1508-each-shared-link-had-credit-for-one-more-script.md). The share of time for costly requests is now kept for each command of a node, and not for each link.
- [1680 Two flaky tests of the fair queue](../1680-two-flaky-tests-of-the-fair-queue.md). Costs are now predicted from CPU time, and one failed trial sends the rest of its crowd to the queue.
- [1686 A cheap script was taken for one of a crowd](../1686-a-cheap-script-was-taken-for-one-of-a-crowd.md). A link for each client let a node tell a gateway's cheap scripts from a crowd's, but filled the node's connections, and was undone. *Open.*
- [1813 A crowd at a lock was taken for an overload](../1813-a-crowd-at-a-lock-was-taken-for-an-overload.md). Sixteen or more writes that waited for a long command got `OVERLOADED` after 1.5 s, with no fault.
- [1934 A starved node ran each costly script four times](../1934-a-starved-node-ran-each-costly-script-four-times.md). A request that runs out of time is tried again only if a stall has been counted as its CPU time.
- [1943 A client's last link did not spare it the crowd](../1943-a-clients-last-link-did-not-spare-it-the-crowd.md). To give a client the spare link that it had used last did not get its cheap scripts past a costly crowd, and was left out. *Open.*
- [3401 A cut-off node called itself overloaded](../3401-a-cut-off-node-called-itself-overloaded.md). While a peer is out of reach and the map still calls it up, no wait for a lease or a save counts as a queue.
- [4953 A stuck lane passed for a hot slot](../4953-a-stuck-lane-passed-for-a-hot-slot.md). **Found by** the run on 240 servers. With even keys, `status` said in 37 of 40 samples that one slot "gets over a third of the requests", and advised caching its keys.
- [5058 One short way for every refusal](../5058-one-short-way-for-every-refusal.md). Nodes and gateways find what they can refuse with one function, which knows tickets, scripts, several keys and whole transactions.
- [5059 A busy node passed for a failed one](../5059-a-busy-node-passed-for-a-failed-one.md). A gateway asks a node whose shared link is silent whether it is only busy.
