# 2851 A storm of detours

Subject: failures. State: current. Kind: bug.

Searches for relays kept a full network full for ever, and now give way to any sign of a queue.

## The problem

[240 servers](2850-where-the-time-goes.md) opened 125,000 detours a second and answered nothing. No release had this, since 0.3.0 has no [detours](2351-a-detour-through-a-third-node.md).

A link that is silent for 150 ms asks eight relays, in rounds that begin 25 ms apart. A round is 32 messages, and each makes a link owe an acknowledgement that may have been idle. Behind a queue of 150 ms those links fall silent too, so each search begets dozens.
Some relay's answer then wins its race with the direct one. The detour sends the link's backlog again, doubles its bytes, and ends with a new handshake.

2351 had assumed that a shared queue delays both answers alike. It does on average, but the quickest of eight paths beats one. Every test of detours had a network with room.

## The options

The simulator's uplinks reproduce it. Forty nodes under load had 100 KB/s each, then 8 for two seconds, and then 100 again. In calm they write to each other 2,000 times a second. Each row is one run.

|rule|detours|most writes in a second|writes ten seconds later|good writes then|
|---|---|---|---|---|
|no detours|0|2,400|2,100|100%|
|as it was|2,326|28,000|15,800|**0%**|
|An answer counts only if the silence is four of its round trips. Each round has a price in time, which a quick answer pays back, and a late one doubles.|809|22,000|2,100|100%|
|The same, but signs of a queue also make every search wait.|58|6,500|2,100|100%|

With 50 KB/s, the third row still had no good write ten seconds later, and the last had 100%. Under uneven queues some answers are always quick, and each paid for the next round. So an answer's speed alone cannot tell a queue from a cut.
What does is that silences end by themselves. That sign costs no message, and does not dry up when searches are rationed.

The last row's figures are from before the second change under "What went wrong".

On real processes, twenty hosts of four nodes had links of 4 Mbit/s, and a surge of 5 s. 263d1270 opened 40,883 detours, and gave no good answer again. With the fix, and the day's other changes, there were 18. The links drained about 17 s after the surge, and every key was read back.

```sh
measure drill-here --hosts 20 --loaders 2 --controller-cores 0 --link-mbit 4 --records DIR -- --memory 1GiB --keys 300 --rate 20 --zipf 0 \
    --channels 200 --connections 2 --read-back-for 3s --steps 1x6s,40x5s,1x6s,1x6s,1x6s
```

Two others were not built. A plain limit on searches at once would delay the cut between two zones, which silences a third of a node's links together. To want silence in both directions would leave a one-way cut unmended.

## What went wrong on the way

- The first budget charged each round its round trip, and capped the debt so that a paused peer's late answers would not stop all searches. That cap let two rounds a second through, which still doubled the traffic.
- At first every three hosts with a sign doubled the caution. A healed partition then counted several times, and seed 176 waited 2 s for the detours of its next cut. Waits that began before the last doubling no longer count.
- Thirty hosts on three cores were a poor rig, since the cores ran out with or without detours.

## What it costs

A path that breaks while the network is full, or just after a partition, is mended up to 4 s later. The controllers may judge its ends meanwhile, as they do in 0.3.0.
A node with over sixteen dead peers that the map has not dropped spends its budget on them, and a new cut's first round then waits up to 0.1 s.

**Tests.** `searches_for_relays_do_not_keep_a_network_full`, which also plants the old rule, and those of `search_budget.rs`.
