# 3003 Direct clients wear off

Subject: overload. State: current.

A client becomes direct only if it does not follow a redirection or needs many, and only for as long as it has the need.

**Problem.** At first, one transaction at a [front](3000-fronts-for-a-hot-slot.md) made its client direct until the key cooled. I had thought of an event, which ends. A review pointed out that Kestrel's busiest key never cools, and that its slot has 2,400 ordinary players with 317 requests a second. If a tenth of those are transactions, all 1,024 groups are direct within minutes, at a version of the map each, and the fronts are then empty for good.

|option|verdict|
|---|---|
|Let each group expire.|At 30 transactions a second and 20 s, nearly half of the groups would be direct at any time.|
|Name the libraries that follow a bare `MOVED`.|It differs by version and by kind of call.|
|**Go by what the client does.**|Chosen. The first redirection is bare. A client that comes back with the same request, or is redirected eight times in a second, is made direct.|

The owner sees which direct groups still send such requests, and releases the others after 20 s, all in one version every 5 s. A slot's groups grow at most four times a second.

In `rare_transactions_leave_nearly_all_clients_at_the_fronts`, that workload runs for ten minutes, and one client in twenty follows no redirection. Under 8% of the groups are direct at any time.

## A dead front in a standstill

Three seeds failed because the simulator's auditor asked a dead front while the map could not change. Reading the code for them showed that real clients would too. A node kept its reply to `CLUSTER SLOTS` until the next version, and a standstill makes none. It now composes the reply again if a front has been called away. That has no test of its own.
With no controller at all, nobody calls a front away. Its clients then lose the hot slot along with that node's own.
