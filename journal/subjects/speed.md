# Speed: decisions

<!-- generated -->

- [013 The event loop and the doors](../013-the-event-loop-and-the-doors.md). Read once for each connection in a turn, and give memory back after a flood. *Replaced in part by [041](../041-strangers.md).*
- [022 epoll against io_uring](../022-epoll-against-io-uring.md). Stay with epoll: io_uring saved system calls, but no CPU.
- [023 A chain through the parities, and the number of peers](../023-a-chain-and-the-number-of-peers.md). Send a delta to each parity, not through a chain; fewer peers are what pays.
- [024 What a write costs](../024-what-a-write-costs.md). Batch replies, and let reads look back past unsaved writes. *Replaced in part by [029](../029-when-to-send.md).*
- [028 Waiting for memory](../028-waiting-for-memory.md). Prefetch in batches, and use huge pages only in large lanes.
- [029 When to send a delta](../029-when-to-send.md). A busy node holds its deltas until it is idle.
- [036 Whose pauses they were](../036-whose-pauses.md). Pace maintenance by time, and give pages back little by little.
- [050 Where the CPU goes, and what would win it back](../050-where-the-cpu-goes.md). A floor for the CPU of a write, and what each prototype gained.
- [062 The budget after the changes](../062-the-budget-after-the-changes.md). Why a plain cache's CPU was still far off.
- [091 Profile-guided releases](../091-profile-guided-releases.md). Releases are profile-guided, on a training that is not the benchmark.
- [122 Direct reads, and pipelines that stay together](../122-direct-reads.md). Plain reads need no transaction; which prototypes were taken, and which were not.
- [123 The last fifth of a SET](../123-the-last-fifth-of-a-set.md). No step is left that would pay for its removal. Speed in Kestrel's shape, and the budget of the miss.
- [142 Fewer waits at the owner](../142-fewer-waits-at-the-owner.md). Direct reads that hold their reply, spare room that throttles nobody, and a free map with fewer cache misses. How to measure one per cent.
- [143 The owner's budget, and why `up` gains little](../143-the-owners-budget.md). The goals for CPU are still missed, and would be even if a write's transaction were free.
- [144 What a write costs beyond its commit](../144-a-write-beyond-its-commit.md). The kernel does little more than for a bare server; parity nodes' logs keep their room. The budget of what is left.
- [852 Hashing a line at a time](../852-hashing-a-line-at-a-time.md). XXH3 has kernels of our own for long inputs, which copy a page as they hash it, and a delta is hashed once at each holder.
- [853 Huge pages in a state directory](../853-huge-pages-in-a-state-directory.md). A thread collapses each full 2 MiB of a lane's file into a huge page, under a lock that the lane takes before it shrinks or ends.
- [854 A short way for deltas](../854-a-short-way-for-deltas.md). Deltas and acknowledgements have a fixed layout and a short way through the node, and parities add a small delta from the bytes that they received; logs stay with their lanes.
- [855 Pages that a lane keeps](../855-pages-that-a-lane-keeps.md). A busy lane keeps verified copies of its first page and its directory for one tick, and only reads from them.
- [857 The write path, step by step](../857-the-write-path-step-by-step.md). Each step of the stripe's side of a write was timed alone and left out; together they gain 1.2 on the mix over the same build without them, and a `SET` is still far from its budget. *Open.*
- [861 Prefetching for the requests ahead](../861-prefetching-for-the-requests-ahead.md). Prefetching whole pages for the next dozen keys gains a tenth on one processor and nothing on another, and rolling and foreseeing a write's hole add nothing that could be measured. *Replaced by [951](../951-the-owners-path-step-by-step.md) and [951](../951-the-owners-path-step-by-step.md).*
- [863 One member of a packed collection](../863-one-member-of-a-packed-collection.md). A change to one member replaces a few bytes of its collection, and decodes no other member but to find a place.
- [872 What a connection keeps](../872-what-a-connection-keeps.md). Between requests a client has no buffer, and its TLS 1.3 session is only its keys.
- [873 I/O threads](../873-io-threads.md). A saturated node lends single reads and writes to other threads, and keeps the poller and every decision itself.
- [874 Polling instead of sleeping](../874-polling.md). `--busy-poll` takes a read from 90 µs to 34 and a write from 278 to 94, and is off because it burns a core.
- [894 The rate of a live import](../894-the-rate-of-a-live-import.md). An import copies at 0.46 of the rate of a Valkey replica's full sync, or 0.27 for small values, where our goal was 0.5.
- [940 A write beside the model](../940-a-write-beside-the-model.md). Run side by side, the product and the model differ by 0.5 µs of kernel time for a `SET` and by 7.2 of user time; the stripe's side has won back 1.4 µs, and the goal is still missed. *Open.*
- [941 Prefetching a batch of deltas](../941-prefetching-a-batch-of-deltas.md). A node lists one line of every place that 16 deltas or acknowledgements will touch, prefetches the list in one go, and fetches long runs only two messages ahead.
- [942 Records that follow each other](../942-records-that-follow-each-other.md). A lane's log places each record by next fit, and goes back to its start once a sixteenth of it has been freed.
- [943 Frames that are written once](../943-frames-that-are-written-once.md). A frame's checksum is made as its deltas are written, no delta is hashed twice, and a busy link keeps its buffer.
- [944 Logs stay with their lanes](../944-logs-stay-with-their-lanes.md). Logs, stable marks and acknowledgements by link were bounded again and not built: once a lane's record is prefetched, a link's log saves about 10 ns of waiting for a delta.
- [950 A read with no transaction](../950-a-read-with-no-transaction.md). `GET`, `HGET`, `HEXISTS`, `SISMEMBER` and `ZSCORE` take a short way that verifies the same pages, and that does nothing at all if anything is unusual.
- [951 The owner's path, step by step](../951-the-owners-path-step-by-step.md). The product takes three times the model's user time because it runs three to four times its instructions; a dozen steps took the pipelined mix from 0.47 of Valkey to 0.56, where 0.8 was wanted. *Open.*
- [992 Queues beside Valkey](../992-queues-beside-valkey.md). Writes to lists and streams take two to four times unreplicated Valkey's CPU at their owner, where `SET` takes two, and reads take less than Valkey's.
- [1052 Why the suite is slower](../1052-why-the-suite-is-slower.md). The suite's nodes have five times the lanes and twice the peers of the other measurements, and no memory to spare, so their logs shrank and grew all the time. Lending them an idle backup's share helped a little, and was removed.
- [1053 Prefetches that are dropped](../1053-prefetches-that-are-dropped.md). A core drops the prefetches that it has no room for, so pages are now fetched one at a time; a pipelined `GET` takes a tenth less CPU, a `SET` the same, and the goal is still far. *Open.*
- [1070 What a quiet node costs](../1070-what-a-quiet-node-costs.md). An idle host now sends 0.8 Mbit/s where it sent 4, and a request after an idle spell involves two peers where it involved seven.
- [1094 The speed of imports and gateways](../1094-the-speed-of-imports-and-gateways.md). An index of a transaction's copies makes an import of small values 11 to 16% faster, which still leaves it at 0.17 to 0.45 of a Valkey replica's rate, and a gateway's time is mostly the kernel's. *Open.*
- [1177 What the fixes since 0.2.0 cost a request](../1177-what-the-fixes-since-0-2-0-cost-a-request.md). The fixes add 3% to 5% to a read's instructions, and about 2% to a pipelined write's.
- [1688 What the fixes since 0.2.0 cost a gateway](../1688-what-the-fixes-since-0-2-0-cost-a-gateway.md). A pipelined script takes 29% more of a gateway's CPU time, and the cost to plain requests is within the noise.
- [2700 A flatter write](../2700-a-flatter-write.md). The one write path was rebuilt, and a pipelined `SET` gained a tenth where a sixth was expected. *Open.*
- [2702 Thousands of connections that pause](../2702-thousands-of-connections-that-pause.md). With 4,900 connections that do not pipeline, a node has 0.93 of Valkey's requests a CPU second, and the kernel has three quarters of the owner's time. *Open.*
- [2750 Fewer, larger lanes](../2750-fewer-larger-lanes.md). A cluster forms with about 24 data lanes a node, not 80, and `status` says when it needs more.
- [2751 Editing a compressed value](../2751-editing-a-compressed-value.md). A write to one field edits the compressed bytes of its hash, and a counter is overwritten where it lies. No value is kept expanded, and the stored format is the same.
- [2752 The heap stays in small pages](../2752-the-heap-stays-in-small-pages.md). Huge pages for the heap gained nothing that could be measured, so the ledger was not asked to pay for them.
- [2753 Every family of commands](../2753-every-family-of-commands.md). `cargo xtask measure commands` times 82 operations beside Valkey. Most reads are near Valkey's cost, and most writes take three to six times as much.
- [2804 A gateway's short way](../2804-a-gateways-short-way.md). A lone, plain request and its reply pass through a gateway without waking their session.
- [2805 Reads between writes get receipts](../2805-reads-between-writes-get-receipts.md). Where a pipeline reads and writes one slot by turns, its reads get tickets too, so that it stays a pipeline.
- [2806 Clients of a gateway share a read](../2806-clients-of-a-gateway-share-a-read.md). A read of a hot key shares a request that is sent after it has arrived, so a gateway's thread asks for that key once in a round trip.
- [3002 A gateway shares pipelined reads](../3002-a-gateway-shares-pipelined-reads.md). Lone and pipelined reads of a hot key ride the same requests, which a gateway's thread sends at most every 0.3 ms.
- [3250 Logs that shrank at every turn](../3250-logs-that-shrank-at-every-turn.md). No log is trimmed while all of a node's logs are within their share of its memory. On a small node a pipelined `SET` gains a quarter, and the mix 7% to 12%.
- [3251 A cache of large blocks](../3251-a-cache-of-large-blocks.md). A node's thread keeps the last 2 MiB of large blocks that it has freed, so a request with a large buffer no longer faults it in. *Replaced by [3405](../3405-what-the-whole-suite-found.md) and [3405](../3405-what-the-whole-suite-found.md).*
- [3252 PFCOUNT needs no histogram](../3252-pfcount-needs-no-histogram.md). A dense HyperLogLog is counted with one look-up for each two registers, and gives the same number to the bit.
- [3253 A pop from a short list](../3253-a-pop-from-a-short-list.md). A pop from the front of a packed list frees the start of its record, and moves nothing.
- [3254 The profile-guided build, timed](../3254-the-profile-guided-build-timed.md). The release's build takes about a tenth less CPU than a plain one. With it, the pipelined mix has 0.76 of Valkey's rate, and JSON 0.53, which is short of its goal. *Open.*
- [3750 The survey in the crowd's count](../3750-the-survey-in-the-crowds-count.md). The survey of keys no longer allocates for each key that it samples. That takes back nine tenths of a rise in the crowd's allocations, and three tenths of the rise in its instructions.
