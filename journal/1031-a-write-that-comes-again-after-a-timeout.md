# 1031 A write that comes again after a timeout

Subject: clients. State: open.

A node remembers the writes that it has applied for a client which then hung up, and answers their repeats with `UNCERTAIN`, because no deadline holds on a node that is short of CPU.

**The problem.** Increments ran twice in planned restarts on busy machines ([932](932-planned-stops-with-no-spare-host.md)). Such calls took about 3.9 s, which was two tries: a timeout of 2 s, and a second wait nearly as long.

## Where the time went

Each episode ran whole on one core, with a dev build that logged every state of a slow connection. `game-update` (4+2/6x3, seed 105002) doubled one increment that way.
These are the 15 pipelines of go-redis and redis-py that took over 1.85 s or were hung up on, in that episode and in `game-restarts` (6+2/10x2, seed 110001):

|state|seconds in all|
|---|---|
|held at a lane that was serving, which by reading means for its lease|14.7|
|run, and waiting for the parities|8.2|
|read, and waiting for the end of a turn, which took up to 0.4 s|3.0|
|waiting for pages|1.0|
|waiting for backpressure|0.9|

So 932's guess, that waits for pages add up, was a tenth of it. Clients hung up as early as 1.48 s after the node had read their requests, so the rest had passed in a socket, where no deadline of the node sees it.

## The design

go-redis, redis-py and Jedis have one pipeline at a time on a connection. After a timeout they close it, and send the same bytes on another.

- For those libraries, a connection keeps a hash of each write of its pipeline that was applied. Writes that may run twice are left out, such as a plain `SET`, so that their second try still succeeds.
- If the client hangs up before its replies, the hashes go to a table of the node for 5 s, or 60 s for redis-py. So they do if the replies took over 0.5 s and a reset follows within a second, which shows that they were not read.
- A request with such a hash, from the same address, user and library, gets `UNCERTAIN` and does not run. That comes before any redirection. If its client hangs up again, the hash returns to the table.

The request may be a new one with equal bytes, as with a shared counter. `UNCERTAIN` is true of it too, and the count comes out right: the real repeat then runs in its place.

A pipeline of up to 64 KiB that has applied such a write also has one deadline of 1.5 s from its last byte, whatever it waits for. That keeps it from timing out after its lanes have moved, when the repeat would go to another node.

|option|why it lost, by reasoning|
|---|---|
|Count every wait, and cut the wait for parities from 3 s to under 2 s.|It misses the time in the socket, and a timeout of 1 s. It would also give `UNCERTAIN` to patient clients.|
|Answer the repeat with the first reply.|A new request with equal bytes would be acknowledged and never run.|
|Keep the hashes in the lane, as [1030](1030-a-lost-watch-leaves-a-mark.md) does for watches.|It would cover crashes too. But each increment would send a longer delta, and an heir cannot know which replies were read.|

**Result.** That seed of `game-update` ran three more times on one core. No increment ran twice, and 14 repeats were refused. On one core the episode still fails for errors, such as timeouts with no node stopped, and twice for outages of over 5 s.

**Two faults of the first build** (4f437a59). It took any close after a slow reply for a timeout, so a slow job that ran twice in a row was refused.
And it timed a pipeline from its first byte, though Jedis may take seconds to send one.

**What is left.** A repeat still runs twice if the node has died or is paused, if the hangup does not reach the node, or if the library sends it straight to a new owner. So it does if a quick reply was sent and the client was too starved to read it.

A separate check of the first build, at a load average of 300, still doubled ten increments of redis-py in three episodes, and none of go-redis. The one that I read was in a pipeline that took 38 s, across three restarts.
By its source, redis-py first waits for every node, and then repeats a failed node's commands one at a time. So its hashes now last 60 s. That was not run at such a load, and a restart still empties the table. It stays a known issue.

## Smaller findings

- **A long request that a stop redirected got `UNCERTAIN`**, for the writes to its draft. `MOVED` now waits for none of them.
- **A `PUBLISH` at a node that has left** was suspected of being answered and dropped. It is refused with `CLUSTERDOWN`, which a test now checks.
- **`UNSUBSCRIBE` from everything** was not metered, and a transaction copied all of its client's subscriptions. The first now has a request's 25 ms. The second is refused above 10,000 channels.
- **A client that idles, writes and closes unread** still loses its write. I found no sign beyond those of [930](930-every-write-after-a-silence-is-probed.md). To spare clients that name no library would let the late writes of all older libraries through.

**Tests.** `scripts/resends.rs` in the simulator, `a_long_request_that_a_planned_stop_interrupts_is_redirected_and_not_uncertain` and `a_change_of_too_many_subscriptions_is_refused_and_leaves_them_all`.
