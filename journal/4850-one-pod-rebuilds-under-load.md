# 4850 One pod rebuilds under load

Subject: machines. State: open.

## The questions

They were written before any machine was started. One machine cannot answer them: it has neither the memory for 24 servers of 4 GB, nor links that are short of packets, and its hosts share their cores.

1. With no subscribers, and so with no storm, how long does one pod at half of Kestrel's load take to rebuild a dead server, beside what its bytes, packets and CPU allow? What do the clients pay, from the death until calm?
2. What holds that rebuild back: sources that yield, the heirs' windows, round trips, packets or busy threads?
3. On the same machines, does the new design come within twice the limit, and do the clients pay less?
