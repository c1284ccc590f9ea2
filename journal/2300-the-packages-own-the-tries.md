# 2300 The client packages own the tries

Subject: clients. State: current.

Each package makes one try at a time through its library and judges it by one rule, since a hook that only adds a ticket cannot know whether an earlier try has run.

## The problem

A prototype added `ONCE ticket` to each call with hooks of 32 to 67 lines, and left the retries to the library. It ended doubles, but not errors: go-redis still gave 140 in five kills.
It also could not keep two duties of the contract. A call may take a new number only if no try has run. And a refusal may be reported only if no try's fate is unknown. Both need every try to be seen.

## Options

|option|verdict|
|---|---|
|Hooks, with the libraries' own retries|Each library hides tries in its own way. valkey-go does not know an `EXEC` with a ticket, so after `MOVED` it would send the queued commands one by one. redis-py turns a lost `EXEC` into `WatchError`. Lettuce writes the tail of a transaction on the next connection.|
|A shim under the library, at the socket|One for each language, and it sees everything. But it would have to route, log in and pass pushes on, which makes a gateway in four languages. Not built.|
|A loop above the library, which lends its map, pools and parsers|Chosen.|

Each language has one part with no I/O: a call's state, and the issuer of numbers. Go's two packages share it, as do Java's. Python's is written once as coroutines, which the blocking client runs with no event loop, since they never suspend there.
go-redis is the exception that keeps its own redirections. Its hook at each node sees every try, and only notes whether that may have run.

## Decisions inside it

- **`NOSCRIPT` after a lost reply.** The library would send the body as a new call, which could run twice. The package may never have seen the body. Answering the first `EVALSHA` with a false `NOSCRIPT`, to learn the body, would break programs that load scripts elsewhere.
  So the same ticket goes out with a stand-in script that only returns an error. It gets the real receipt, or leaves one, after which `NOSCRIPT` is true.
- **`SUPERSEDED` reaches callers that still wait**, since one caller's fence shuts out all lower numbers. The first contract said that nobody waits for it. A node looks for the receipt first, so this reply proves that nothing has run, and the call is renumbered.
- **An id for each pipeline, with each write fencing the one before,** would order a pipeline exactly. It was rejected, since a fence covers a lane, and one redirected slot would fail innocent writes in calm. Instead a write that is known to be refused is not sent after a later one with its hash tag has run.
- **A `WATCH` is never sent again in ioredis and Lettuce**, where a read may already have passed it. It counts as made and lost.
- **Lettuce gets a transaction as one command.** A handler of Netty writes `MULTI` and the queue before it, on the event loop. Writing a batch under a lock was not enough by reasoning, since a write from the event loop overtakes those that other threads have queued.

## What failed

The first 200 faults ran with packages at the nodes alone, and gave 281,000 answers:

- A plain transaction of valkey-go got null. By reading the code, a pooled connection had kept a watch from before a redirection. Such connections are now closed.
- redis-py raised `AttributeError` three times. By reading the code, a node that leaves the map is freed, and closes even the connections that are lent out. Worse, the package passed that on as if nothing had run. Now any error after sending means doubt.

Running each library's own calls with and without its package, and comparing, found that redis-py's `delete` had no ticket. It names a node for each slot, and the package had left such commands alone. My test of it passed, since it did not check that its lost reply had been lost.
My own division of commands by slot was needless, and made `MSET` silently non-atomic. It is gone.

A test by someone who did not write the packages found two more, both of which lost data:

- **A repeated read saw a later write of its pipeline.** `LRANGE` and `LTRIM` gave an empty list and trimmed it. I had seen this, and had only put it in the guide. A write now waits for the earlier reads of its hash tag, at a round trip each.
  Failing the read would still lose the jobs. Wrapping reads in `MULTI` gives them receipts, but makes them writes, and go-redis cannot unwrap the reply. With ioredis and Lettuce, only calls of one turn or one thread wait, so that a hot key's independent callers do not.
  My first mend took each command's first word for its key, and so missed `XREAD`, `LMPOP` and a gateway's `MGET`. A script that names no key had no ticket either, and redis-py could repeat it.
- **A new id for each blocking call pinned its receipt for two minutes.** At 1,000 jobs a second they pushed out fresh receipts, and 39 calls got `UNCERTAIN`. Ids are now used again, so each pop frees the last.

## The result

Each run is `cargo xtask exactly-once`: 200 faults from seed 1, with 21 applications of four callers, on four cores of a busy machine. The build had no LTO.

|build|answers|wrong|`UNCERTAIN`|true refusals|longest wait|
|---|---|---|---|---|---|
|before the reads were held back|923,687|0|0|11|5.9 s|
|c105cd63, with a read before a write among the moves|932,945|0|0|10|5.4 s|
|e4f704bc|935,235|0|0|14|5.3 s|

The first run passed with both of the tester's bugs in it, since no move read before it wrote, or blocked. A fault test finds only what its workload asks.
The refusals were pipelines at the nodes whose second command had run before their first. The longest waits are those of clients that were cut off for up to 5 s. The libraries with no package were never cut off from their gateway, since nothing could make them exact then.

The proxies of this test hold a cut client's bytes and deliver them after its reset, which is harsher than a network. They do not drop packets, so TCP's own timers are not exercised. The packages' cost in CPU was not measured.
