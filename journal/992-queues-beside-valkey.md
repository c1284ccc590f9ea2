# 992 Queues beside Valkey

Subject: speed. State: current.

Writes to lists and streams take two to four times unreplicated Valkey's CPU at their owner, where `SET` takes two, and reads take less than Valkey's.

## Method

Eight nodes at 6+2 and one Valkey 9.1, on four cores of a shared and very busy machine. One connection sends pipelines of 100 to one key, 6,000 or 12,000 requests a case. The figure is the owner's CPU time for a request, with its kernel. Parities add about half as much again. Elements have 100 B unless a size is given. Two runs of one build differ by up to a half, so only large gaps mean anything.

|case|first version, µs|now, µs|Valkey, µs|
|---|--:|--:|--:|
|`SET`|2.4|2.9|1.2 to 1.5|
|`LPUSH` and `RPOP`, empty|2.7|3.8|1.2 to 1.5|
|the same, 300 of 10 B|5.4|5.3|1.2 to 1.3|
|the same, 1,000|4.2 to 4.6|3.6 to 5.2|1.0 to 2.1|
|the same, 500,000|4.1|5.0|1.2 to 1.8|
|`LPUSH` and `LTRIM` to 50|4.7 to 6.1|3.6 to 8.9|1.0 to 1.7|
|`LRANGE` of 100|6.3|8.9|10.6 to 16.4|
|`LINDEX` in 500,000|3.4|4.1|4.1 to 6.1|
|`XADD` with `MAXLEN ~ 1000`|4.8 to 6.5|5.2 to 7.2|1.8 to 3.0|
|`XRANGE` of 10, anywhere in 200,000|18.2 to 19.9|9.1 to 11.0|11.3 to 13.5|
|`XREADGROUP` and `XACK` of 1|7.6|7.3|3.7 to 4.3|
|the same, of 20|24|21|24|

The rows with ranges in every column have four runs of each version, three of them alternating. The others have one.

A blocked pop is answered 278 µs after its push is sent, where a `SET` takes 255. Valkey takes 133 and 122. Nine thousand waiters take 2.3 KB each and 3.7% of a core, against 1.3 KB and 0.5%. That CPU is the price of running each again every second.

## What was changed

- **Finding an id.** Each probe of the bisection verified and decoded a whole leaf. It now reads one id, and guesses the next place from the times. That halved the case above.
- **A pop past its gap** rewrote the leaf. It now gives the bytes back and moves the header. Gaps for pushes were doubled in return. The guess was that these rewrites made the mailbox slow. The gain is within the noise: the profile is flat, and most of it is the transaction's own work on four or five pages.
- **`XADD`** counted its record as changed twice, and looked it up three times. A transaction of 10,000, as in Valkey's tests, ran out of time and now passes, narrowly.
- **Trims** freed one branch at a time, and rewrote its parent each time. Keeping 100,000 of two million elements of 100 B was refused. Whole subtrees now go at once, in 15 ms. `XTRIM` of two million entries went from 30 ms to 5.

**What failed.** Freeing adjacent blocks as one run made a new owner's survey of its lane go on for ever: the run reached over the edge of a range that was not yet known. The model test caught it.
And `XGROUP DESTROY` with 411,000 pending entries changed over 3 MiB, since the first, partial leaf was merged with each next one in turn. That leaf now goes last.

## Still refused, for lack of a request's time

- `LPOS` or `LREM` over two million elements of 100 B. Over two million of 16 B, `LPOS` takes 10 to 15 ms.
- `XREADGROUP` of 50,000 entries at once. 10,000 pass.
- `XPENDING` with `IDLE` that passes over 400,000 entries, and `XGROUP DELCONSUMER` of as many while another consumer has some.

A push at the front of a packed list of short elements is the worst gap that is left. It rewrites up to 4 KiB, which [the bound on memory](990-lists-and-streams-in-a-lane.md#memory) asks for.

## Libraries

BullMQ 6.9 lost none of 100,000 jobs in eight queues, on ten nodes at 6+2. The owners of two queues were killed, after 32,000 and 60,000 jobs (`clients/bullmq/jobs.js`). Its scripts needed no change to the interpreter.
Twelve of Redisson 3.52's structures on lists and streams work in calm, and so does the moving window of `limits`. RQ fails in its own code with a cluster client, on Valkey too, and Celery's transport has no cluster mode.

## Requests that use no queue

`cargo xtask counts` at 08972ba6, with and without the two commits that added queues and their hooks: a `GET` at 16 deep went from 7,910 instructions to 7,966, and a `SET` from 25,728 to 25,791. One deep, they rose by 80 and 65. The aim was no rise at all.

## Valkey's own tests

Of those of 9.1, 248 of lists pass and 5 fail: they ask for the count of changes, `CONFIG RESETSTAT`, paused clients among the blocked, and `CLIENT NO-TOUCH`. Of streams and groups, 126 pass and 4 fail: three expect `~` to trim by its own nodes, and one resets the statistics.
