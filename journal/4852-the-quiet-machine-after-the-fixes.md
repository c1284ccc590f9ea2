# 4852 The quiet machine after the fixes

Subject: machines. State: open.

**Beside 0.4.0, a calm request takes up to 5% more CPU at a set rate, and perhaps a tenth more at the peak of busy cores. A quiet rebuild is a little shorter, and its reads are slower.**

b1045864 and e84be3ac took turns, three times each, on a virtual machine of 32 cores of AMD EPYC. Both were a plain `cargo build --release`. Each cell is the median, with the range.
The first run of 0.4.0 waited 67 s for its host's cores, and no other run over 8 s. It is the top of most of that build's ranges for requests.

## A calm request

Sixteen nodes at 6+2 had six masters under load, each with a core and 5,000 connections, and 77% reads. At the same time, on four other cores, eight nodes shared two cores behind a gateway with one, for 3,000 clients and 2,000 keys.

|µs|0.4.0|e84be3ac|
|---|---|---|
|nodes' CPU for a request, flat out|22.0 (19.6–28.5)|22.1 (21.9–24.8)|
|the same at Kestrel's rate|67.3 (65.7–74.1)|69.6 (68.7–72.4)|
|median read at that rate|77 (73–98)|80 (77–88)|
|median write|224 (219–385)|239 (234–261)|
|the eight nodes' CPU, with direct clients at 20,000 a second|69.5 (68.8–69.8)|70.5 (69.9–72.1)|
|the same at their peak|19.3 (18.6–21.7)|20.8 (20.5–21.9)|
|the gateway's CPU at 20,000 a second|42.5 (41.4–42.8)|42.9 (42.8–43.9)|
|its nodes' CPU|63.6 (63.3–65.2)|66.8 (66.2–68.0)|
|the gateway's CPU at its peak|14.3 (11.8–16.2)|15.4 (14.0–16.0)|
|its nodes' CPU|7.7 (7.1–10.8)|8.4 (8.0–8.7)|

Every median is worse, by 1% to 9%. Only two lie outside 0.4.0's range: the nodes' CPU at 20,000 a second, with direct clients (1%) and behind the gateway (5%). The cause was not looked for. Pipelines, TLS and Valkey were not run.

## A quiet rebuild

Ten nodes at 6+2 had 3 GB of raw data and three cores each, and 5,400 Zipf requests a second each. One was killed, and 4.3 GB were rebuilt. Latencies leave out the first second.

||0.4.0|e84be3ac|goal|
|---|---|---|---|
|from the death to protection (s)|6.2 (5.8–6.2)|5.7 (5.6–6.0)|no worse: met|
|read p99 (ms)|5.7 (5.3–5.9)|7.1 (7.1–7.2)||
|read p99 over calm|9.8 (9.3–10.9)|13.6 (10.4–15.1)|5: **missed**|
|read p50 over calm|3.8 (3.2–3.9)|4.6 (4.0–5.5)||
|the busiest source (MB/s)|528 (502–531)|556 (539–567)||
|CPU seconds a rebuilt GB|16.3 (16.1–16.8)|17.0 (16.4–17.0)||
|longest wait of a key (s)|0.31 (0.30–0.32)|0.30 (0.29–0.31)||

The busiest loop goes from 47% busy to 90% with either build, which is the likely cause of the reads' tail. None of 172 million answers was wrong. The keys were not read back.
