# 3201 The event on separate machines

Subject: machines. State: open.

Eight gateways held the whole event, 2 million reads and 50,000 writes a second of one key, and the other players were no later than without it. Fronts held the reads, but not all the writes. No answer was stale.

## The question

On one machine the fans, the fronts and the owner share cores and a kernel, and the event has run at a hundredth of its rate.
Does one key take 2 million reads and 50,000 writes a second, through gateways and through fronts, and what do the other players feel?

## The setting

Twelve servers of 6 cores had four nodes and 0.1 GB each. Six loaders played a quarter of Kestrel's load under one Zipf law. Sixteen *fans* read one key of 200 B with `GET`, and counted on it with `BITFIELD`, on eight connections each for reads and for writes.
**The fans pipeline.** They send what has come due every 0.2 ms, which at the full rate is 25 reads. With a packet for each read, the tunnels would carry a fifth of the event. So this does not show 20,000 thin connections.

A fan calls an answer stale if its count is under any that the same fan had seen when it asked. At the end the count must equal the writes that were answered, give or take those that were sent again.

```sh
measure drill ... --fans ... [--gateways ...] --memory 16GiB --one-law --channels 1 --keys 100000 --rate 5417 --connections 16 \
    --steps 1x10s,1x10s,1x10s,1x10s,1x10s,1x10s --event-steps 0.001,0.1,0.25,0.5,1,1
```

The servers lost 11% to 18% of their time, and the worst up to 48%. They sent 11,000 to 21,000 packets a second, about half of what a tunnel carries. In the later two runs the fans lost 20% to 26% too. Each run was made once, and [results/machines/pod](results/machines/pod) has every step.

## The runs

|way, and share of the event|reads, writes a second|the fans' read: p50 / p99 (ms)|players' read, write, echo: p50 / p99 (ms)|late: players, echoes (%)|
|---|---|---|---|---|
|**c6a12624 with thin LTO**|||||
|no event|||3.0 / 23, 7.3 / 29, 2.8 / 16|2.4, 0.44|
|fronts, half|999k, 24.9k|15 / 105|3.4 / 41, 10 / 65, 3.1 / 24|7.7, 1.6|
|fronts, all|1.96M, 47.0k|23 / 336|3.7 / 135, 13 / 184, 3.2 / 58|17, 5.7|
|the next 10 s|1.81M, 44.5k|22 / 157|3.4 / 31, 9.6 / 62, 3.1 / 28|5.7, 2.1|
|12 gateways, a tenth|200k, 5.0k|22 / 78|2.8 / 15, 7.2 / 23, 2.6 / 14|0.66, 0.16|
|12 gateways, all|**128k, 25.9k**|9261 / 9999|2.4 / 23, 6.2 / 35, 2.3 / 12|1.9, 0.07|
|**Valkey with two replicas, on the same machines**|||||
|a quarter|500k, 12k|94 / 365|4.5 / 154, 4.6 / 152, 3.7 / 37|13, 4.5|
|all|570k, 50k|8993 / 9194|4.1 / 129, 4.2 / 132, 3.6 / 33|8.1, 3.9|
|**4b7862fa with no LTO, on other machines**|||||
|no event|||4.5 / 32, 11 / 54, 4.2 / 29|5.9, 2.5|
|8 gateways, all|**2.00M, 49.8k**|35 / 123|3.3 / 23, 8.7 / 33, 3.2 / 25|3.0, 1.7|
|the next 10 s|2.00M, 49.9k|38 / 158|3.3 / 19, 8.3 / 32, 3.3 / 22|2.0, 1.3|
|fronts, all|2.00M, **33.3k**|37 / 100|4.2 / 24, 11 / 38, 4.0 / 19|4.1, 0.77|
|a server dies|1.95M, 33.8k|57 / 178|7.2 / 82, 16 / 99, 5.2 / 40|19, 6.1|

The records of ten of Valkey's fans were lost, so its rates are those of the other six, scaled to sixteen.
None of Stripewell's 229 million answers to fans was wrong. In the two runs with no write sent again, the count was exact: 1,411,583 and 1,474,603.

## What it shows

- **Gateways at first shared no pipelined read**, as [2806](2806-clients-of-a-gateway-share-a-read.md) says. The owner's loop was full at 260,000 requests a second, and its goodput then halved. 932b1c0d shares them, and a gateway of 5 or 6 cores is then 30% busy with 250,000 requests a second.
- **Fronts are chosen by the client's address**, so with sixteen fans one host sent 91 MB/s and another 12. A front on a robbed host kept its fans, and refused some of their reads.
- **In the later run, six fans' writes went through fronts one at a time.** Each of their connections got one answer in a round trip, though thousands were pipelined, so their writes were 36 s behind by the end. It began when the fronts came, and a probation moved lanes in the same seconds. The earlier build had not done that.
- **A fan's read takes five to ten echoes.** It crosses two links, and waits for the read in flight to end.
- **The goal of 99.9% within 20 ms cannot be judged here**, since 0.1% to 6% of the echoes were later than that.
