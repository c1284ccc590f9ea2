# 2202 One budget for a node's receipts

Subject: memory. State: current.

The lanes of a node share one budget for buckets of receipts and one for long replies, since a bound for each lane was both too large and too small.

## The first design, and how it failed

Each lane could take 1% of its records, but at least 256 KiB of buckets and 4 MiB of long replies. When it had that much, it dropped replies that were over 10 s old, or else the new one.
I had guessed that clients free their replies by their next write, so that the least sizes would seldom be used. But a client that goes away or idles never writes again, and short connections through a gateway are just that.
A test by someone who did not write it found three failures within minutes:

|load|what happened|
|---|---|
|20,000 `GETEX` of 50 KB on short connections, on 7 nodes of 256 MiB with 64 stripes|Memory went from 208 to 1,083 MiB, and `SET` got `OOM`. Each of dozens of lanes on a node took its 4 MiB.|
|64 workers on one queue of 100 KB jobs, with links reset|Four jobs were lost to `DONE`. Idle workers' old replies filled the lane's 4 MiB, so the new ones were dropped.|
|8 pipelines of 1,000 `INCR` in one slot, with links reset|5,032 `UNCERTAIN`. The lane held about 3,000 receipts.|

So no bound for a lane is right: it is too much when all lanes use it, and too little when one does.

## The options

1. **Drop every long reply after 10 s.** A flood still takes ten seconds' worth, and a failover can take that long.
2. **Charge the node at each allocation.** A transaction that is rolled back, a lane that leaves and a restore would each need a correction, and every request would pay to reset the pending charge.
3. **Have each lane report its total**, before it takes more and in each step of maintenance. The next report corrects any error, and a report that is not renewed lapses after 50 ticks.

We took the third. A lane may take what the others leave, and at least an equal share, so the sum can reach twice the budget for a while. A lane that is at its limit drops its *oldest* replies, an eighth at a time so that few requests search.
Once the node has used half of the budget, maintenance drops replies that are over 10 s old in every lane, which gives the room back to a hot one.

Buckets and replies have separate budgets, or a flood of long replies would keep a table from growing. Each is 1% of the records, but at least 4 and 8 MiB.

## With no memory at all

A write that could get no table used to run with no receipt, and raise the floor over itself. That is safe, but on a full tmpfs it gave `UNCERTAIN` with no node down. It now gets `OOM`, unless it frees memory: a full cluster must take deletions.
The first 16 KiB of a lane's table may use the overdraft, so that a deletion usually has its receipt too.
