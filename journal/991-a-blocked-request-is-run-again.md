# 991 A blocked request is run again

Subject: clients. State: current.

A blocking command that finds nothing stays unanswered at the front of its connection, and is run afresh when its turn comes.

## The problem

A blocked pop must be answered only once it is saved, must not be taken for a client that has gone, and must follow its lane. A node already has rules for all of that, for ordinary requests: gates, leases, redirects, stops, pauses and late writes.

## Options

|design|verdict|
|---|---|
|The push hands its element to the waiter, in its own transaction|One delta instead of two. But one transaction would answer two connections, under two users' rights, and every rule above would need a second form. Not built.|
|Waiters are stored in the lane|They would outlive a failover that their connections do not. Not built.|
|An ordinary held request, woken by its lane|Every saved write of the lane would run every waiter. Not built.|
|**The request is run again when it is called**|Chosen.|

## How it works

- A blocking command is a data command that writes a null reply and says what it would wait for. Only at the top level is that honoured, so scripts and transactions need no code for it.
- Blocked keys are in the table of `WATCH`, so a write makes no new test. A blocking command never has a single declared key, so dispatch finds it on a path that `GET` and `SET` do not take.
- A write calls the first waiter of each queue on its key. One that leaves calls the next. Readers of a stream that belong to no group are all called.
- Called waiters run at the end of the same turn, so a push and its pop go to the parities in one packet.
- A newcomer does not look at a key to which an earlier waiter has been called. Otherwise a client that pipelines a push and a pop would always win.
- A waiter may not look back before unsaved writes, or it would miss the push that called it.
- When it blocks, its reply's gates are dropped. A read of an empty list that was never confirmed must not turn a later pop into `UNCERTAIN`.

## Once a second

Much that ends a wait is no write: a flush, a restore, an import that closes the lanes, an expired stream, and above all a node that is cut off and has been replaced. One rule covers them all: each waiter runs again every second, with a fresh lease.
A lane that leaves calls its waiters at once.

A repeated `XREADGROUP` that finds nothing writes nothing, not even its consumer's time. Otherwise the readers of two groups would call each other for ever.

## What differs from Redis

Redis serves waiters between two commands. Here that would cost every request a test, so they are served at the end of the turn. A plain `LPOP` or `DEL` in the pusher's pipeline can come first. The history is still linearizable.

A client whose machine dies without a word looks present until TCP says otherwise, as in Redis. `BLMOVE` and consumer groups exist for that.
