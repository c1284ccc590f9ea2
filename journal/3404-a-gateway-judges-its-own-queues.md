# 3404 A gateway judges its own queues

Subject: overload. State: current.

A gateway runs a node's code over its clients' waiting input, and refuses what is overdue once several clients outrun the cluster.

## The problem

A session forwards one wave at a time, so a client that sends without waiting queues in the gateway, where [no node sees it](2650-a-share-of-each-round.md). A surge of 7 s [took 100 s to drain](2960-an-attempt-to-break-overload-and-restarts.md), with no refusal.

## The options

|option|verdict|
|---|---|
|Forward at once, so that the queue moves to the node.|A session's order through failovers rests on one wave at a time. And the node would see a few links, whose clients it cannot tell apart.|
|Refuse whatever has waited for a second.|Simple, but it refuses loaders and bursts, and all that queues behind a failover. The node's tests for those took long to get right.|
|**Share the node's judgment.**|Chosen. It became the crate `backlog`, with one new switch.|

The switch is that a gateway gives no shares. At a node all clients wait for one thread. At a gateway, a client of sound nodes would be cut to the share that an overloaded node has set. So a client is refused only once its own input is overdue, and then until its socket is empty.

A node knows what each request waits for, and a gateway does not. So for 0.6 s after any retry, or any shared link's silence of 0.4 s, the thread puts no queue down to load. Beside a stripe that is lost for good it therefore refuses nothing, as before.

## Measured

In the simulator, eight clients offered a node about fifteen times what it could serve, for 8 s. It served 1,077 requests, where a burst that nobody refuses gets 128 a second. Every request had an answer 1.5 s after the surge. **Real processes have only run the test of four writers.**

## Wrong guesses

Waves were first cut to 32 requests under pressure. With eight clients and that node, each still took 2 s, and a wave cannot be refused once it has left. They are now cut to what the last one would have done in 0.2 s, and in calm too, since the second wave of a surge leaves before any survey.

The rule spared any queue that was shrinking. By its surveys, a burst of 0.6 s that left 7 s of work was then refused or not by a few milliseconds. A queue now counts as draining only if it will be gone before clients time out. That changes nodes too.
It was not why the real test failed, though. Its four clients were on four threads, none of which saw several. The threads now add up their counts.

## What it spares

`OVERLOADED` says that nothing was changed, which is false for the repeat of a write that has run. So requests with a client's ticket are not refused here, nor are the writes of the libraries that resend. Those libraries wait for their replies, and seldom build such a queue. Transactions are spared for simplicity, so a client that pipelines only transactions still queues.

**Tests.** `a_gateway_refuses_what_outruns_a_node_and_applies_none_of_that`, `a_gateway_refuses_nothing_that_has_queued_behind_a_failover` and `pipelines_that_outrun_a_node_are_refused_by_its_gateway`.
