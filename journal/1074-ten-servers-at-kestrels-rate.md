# 1074 A surge on ten real servers

Subject: machines. State: open.

This run is to show whether the cures for overload hold at Kestrel's real rate a host.

## The questions

One machine gives 960 nodes only a 400th of Kestrel's load, on links with a steady rate. It cannot tell these:

1. At 21,667 requests a second a host, with real jitter, does goodput hold at several times that load, and come back after it?
2. Is any living host replaced or put on probation meanwhile?
3. How many cores does a host with four nodes need for that rate, with its tunnel and a loader? That sizes the run on 240 machines.

Pods share no traffic, so the smallest cluster that can tell is one pod at 6+2: ten servers, with three controllers and eight loaders on machines of their own.
