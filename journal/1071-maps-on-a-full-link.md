# 1071 Maps on a full link

Subject: map. State: current.

Long control messages are compressed, and a node that is late with a change is no longer sent ever more copies of it.

## The problem

Behind links of 8 Mbit/s, one of three formations of 960 nodes called about 210 living nodes silent, and took a minute. Four things fed each other.

- The whole map is over 300 KB. Three controllers sent it to each of a host's four nodes, which is four seconds of that link. A node replaces a connection that brings nothing for three.
- A node that was behind asked another peer for the map at every tick.
- The log of changes held 1,024 entries, and one restart in each pod makes 900. So a node that was two changes behind got the whole map.
- A proposal named its voter, so it was encoded anew for each of 240.

## Options

|option|verdict|
|---|---|
|Send each change to one node of a host, which passes it on.|Not built. It saves three quarters, but puts another process on the path of every failover.|
|Send only the places that changed, or spell out each holder once.|Not built. About 35 B a stripe by arithmetic, and nothing for members or `status`.|
|Lengthen the timeouts with the size of the change.|Not built. It would slow a failover whose writer cannot reach a node.|
|**Compress any frame of over 4 KB with zstd at level 1.**|Under 20 B a stripe, from 80. The library was in the program already, and nothing stored changes.|
|**Wait twice as long after each request for the map that brings nothing**, up to 0.8 s.|If the first two peers that are asked are dead, the third is asked 0.1 s later than before.|
|**Let the log hold three entries for each member.**|Up to about 1 MB more in a node of Kestrel's cluster, and nothing below 340 nodes.|
|**Name the voter only in a proposal that is relayed.**|One encoding serves all the others.|

They were measured only together. None of the next eight formations of 960 nodes on such links called a node silent. At 4 Mbit/s, the one that was tried still did.
Maps that peers send each other are not compressed.

Two tools added to the load. `safe-to-stop` asked for the status ten times a second, and `bench` fetched the slots up to a hundred times a second while any node was late. Both now wait longer in a larger cluster.

**Tests.** `a_failover_takes_under_a_hundred_bytes_for_each_stripe_and_is_sent_in_twenty`, `requests_slow_down_only_while_they_bring_nothing`.
