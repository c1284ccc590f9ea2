# 3102 A rebuild's handshakes held up the takeover

Subject: failures. State: current.

An heir of a data lane now waits 0.25 s before its rebuild, as a parity's did, and a silent host's keys are served again as soon as in release 0.3.0.

## The problem

A silent host's longest wait had grown from 0.14 s to 0.18 s since 0.3.0, and the dials in the first three seconds from 35 to about 200.
The suspects were fewer and larger lanes, [bulk connections](2500-pages-on-connections-of-their-own.md), and [searches for relays](2351-a-detour-through-a-third-node.md).

## The measurement

Ten hosts of two nodes had 50,000 keys each, links of 170 Mbit/s and 10,800 requests a second. The number of stripes was fixed, which rules the first suspect out. Four such pods ran at once on 32 cores, each with another switch, three times.
The table gives when the requests that the fault had caught were answered, in ms after it. In every run the controller gave the data lanes away at 113 to 123 ms.

|build|half of them|the last|dials|
|---|---|---|---|
|0.3.0, twelve runs|136 to 153|151 to 169, and 208 to 234 in four disturbed runs|33 to 35|
|before|171, 163, 175|201, 193, 212|206 to 235|
|no searches for relays|171, 166, 182|210, 208, 221|211 to 229|
|no bulk connections|165, 143, 152|197, 166, 192|36|
|**heirs wait 0.25 s**|149, 144, 147|157, 153, 154|192 to 224|

So the dials are the bulk connections, one from each heir to each source. Each heir began its rebuild as soon as its first lane was taken over. The handshakes and the first pages then shared threads and links with the other takeovers, and with the requests that had waited.
The wait does better than having no bulk connections, since it keeps those first pages out of the way too. The dials stay, and come when nobody waits.

## The cost

A rebuild ends 0.25 s later. A stripe with no slack does not wait, and nor does the heir of a node that is dead and had no state directory.

In six of the nine runs with bulk connections, requests also stalled for 0.2 to 0.3 s at about 1.2 s after the fault. That was seen in none of three without them, and in one of twelve with 0.3.0. The machine was crowded, and the cause was not found.
