# 2203 Tickets after a lane is replaced

Subject: clients. State: current.

A flush and a restore leave floors that come from the old receipts and need no clock, and only a lost lane goes by the hosts' median clock.

## The problem

A flush, a restore, an import and an accepted loss all remove receipts. A repeat would then run again, perhaps on restored keys that already have its effect.
The obvious cure is a floor at the present time. But a node accepts numbers up to 150 s ahead, so that a clock which is a minute off refuses nobody. A floor at the present misses those numbers. A floor 150 s ahead refuses every healthy client for that long.

## The options

|option|why not, or why|
|---|---|
|A lane with no table refuses all numbers from before its owner began.|It needs no stored state. But the first ticket that a lane ever sees would be refused after a failover, with one failure.|
|The lane's header keeps the highest number.|One more extent in every delta. And one fast client then shuts out all others after a flush.|
|The same, rounded up by 100 ms.|Cheap, but a ticket just after a flush is refused.|
|The table outlives the flush.|Exact. But a flush would no longer be a reset of the header, and it would keep old values in long replies. A restore has the problem anyway.|
|An epoch in the ticket.|Exact in every case. But a client must learn it, and cannot resend across it with no round trip.|
|**Read the table once, and keep the highest number of each of 64 classes of clients.**|Chosen.|

The numbers that are not ahead make the common floor. Those that are make a second floor, with a mask of the classes that it applies to. So a fast client is shut out exactly, and costs a 64th of the others one renumbering.
A slow node sees every client as fast, and so gets the true highest number for all. A flush reads at most 4 MiB for this, and asks for all absent pages at once.

A restore does the same with the receipts of the backup and of the lane that it replaces, and writes the floors into the new lane's first page. A new owner of a half-written lane finds them there.

A lost lane has nothing to read. So the map has one floor for the cluster, which the controller sets to the hosts' median clock in the version that begins to replace keys. Setting it as the lanes *open* would refuse every request that had been held meanwhile.
What remains is a ticket that was ahead of that clock, and whose first run was lost with its lane. It can run again. The keys then have its effect once.

## What went wrong on the way

- A flush on a node whose clock is a day fast left a floor beyond what other owners accept, and so would have refused every ticket for a day. A lane's time for tickets is now its floor, if that is later than the clock.
- A test by someone who did not write it had 300 fast clients before a flush, so that every class was fast. The others renumbered, filled the table, and were then refused as too far ahead, back and forth. A full table now takes the number that its floor has asked for.
- With that many fast clients, all others still renumber once. Keeping each fast client's mark through the flush would avoid that, at the price of an unbounded write in the flush. It was not built.
