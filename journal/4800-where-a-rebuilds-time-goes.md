# 4800 Where a rebuild's time goes, before the redesign

Subject: rebuilding. State: current.

On a quiet network a rebuild is near its limit. Beside overloaded sources, on links that are short of packets and on full links, it is 2.5 to over 20 times off, and its machines mostly wait.

## The cases

All are da94a0cc, a development build, at 6+2 on ten cores of one machine. Each host has a network namespace. **Each row is one run**, and compilers shared the cores in the rows marked *. No answer was wrong.

|case|hosts, nodes each, raw data each|load|what is short|
|---|---|---|---|
|quiet|10, 1, 0.66 GB|20,000 a second, Zipf 0.99|nothing|
|thin|10, 1, 0.11 GB|5,000|Each host sends at most 200 Mbit/s.|
|overloaded|as quiet|the same, and a crowd of scripts at one node or two, from before the death to the end|Such a node's loop is 96% busy, and refuses 19 requests in 20.|
|tunnels|12, 2, 0.33 GB|15,000, Zipf 0.99|[A program](studies/4800-tunnels.c) carries the packets. One thread of each host takes 55 µs a packet and 100 MB/s, both ways together, and is stopped for 12% of the time.|
|late paths|the same|the same|Two of those threads are stopped for 35%, in stops of 15 ms. Both hosts were on probation.|
|full links|12, 1, 0.14 GB; two die|12,000 on 9,600 connections, even keys|Each host sends at most 1,500 packets a second, with 0.2 s of queue. This is the find full-4.|

## The table

The times run from the death. *Half*, *90%* and *last* say when so many of the heirs' hosts had all their lanes. *Bad* counts the requests that took over 20 ms or were refused, from the death until a second after the end, without the crowd's.

|case|rebuilt, sent (MB)|limit by bytes, packets, CPU (s)|half, 90%, last (s)|over its limit|loops run, wait for a core|a host sends: MB/s, packets/s|links busy|bad requests|
|---|---|---|---|---|---|---|---|---|
|quiet *|923, 5,750|0.7, -, 1.8|3.1, 3.5, 3.7|2.1|32%, 47%|175, 11,100|-|2,400|
|thin|154, 958|4.6, -, 1.4|4.9, 5.3, 5.4|1.2|26%, 5%|21, 7,500|85%|under 50|
|one overloaded *|918, 5,740|0.7, -, 1.8|7.7, 11.2, 11.7|6.5|36%, 21%|58, 7,700|-|8,200|
|two overloaded|918, 5,823|0.7, -, 1.8|22, 35, 37|21|45%, 5%|22, 6,400|-|11,400|
|tunnels|458, 2,902|11, 13, 1|31, 33, 33|2.5|9%, 18%|10.5, 4,900|56% on packets, 20% on bytes, 12% stopped|251,000|
|late paths|542, 3,294|15, 17, 1|24, 28, 39|2.3|11%, 4%|10.2, 4,400|50%, 20%, 12%|349,000|
|full links|209, 1,159|1, 1, 0.3|19 of 22 stripes had no slack after 80 s|over 80|19%, 17%|5.4, 1,500|100%|1,075,000|

**The limits.** A rebuilt byte is read six times. *Bytes* is what the busiest host must carry, at `repair-rate`, at its link's rate, or in the time that calm clients leave of its tunnel. *Packets* adds a packet and half an acknowledgement for each 60 KB. *CPU* is 14 s a rebuilt GB on the cores that calm leaves.
On full links clients leave nothing. The figure there is for the whole link, and for the first lane of each stripe with no slack.

## What they wait for

- **Overloaded sources: for tokens.** Such a source sends what would end the repair in a minute. A stripe can leave out one source, so one such node costs a factor of three, and two cost ten. The crowd was served about 1,000 scripts a second before the death, during the rebuild and after it.
- **Tunnels: for packets.** The rebuild added 1,900 packets a second to each host, of 3.8 KB each. They took more of the tunnel than its bytes did. Windows stay at a fraction of a span, because the worst path is always late, and so every batch is mostly requests, versions and acknowledgements.
- **Late paths: for the last host**, whose lanes needed a robbed source.
- **Full links: for the links themselves.** A round trip takes 0.5 s. A link counts as stalled after 0.25 s, and that closes its bulk connection, or keeps one from being dialled. So the pages went on the links, behind clients' decodes, where TCP gives a connection about two packets in each 0.2 s.
