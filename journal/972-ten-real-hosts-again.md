# 972 Ten real hosts again

Subject: machines. State: open.

Do admission, roll calls and paced rebuilds hold on separate machines, at Kestrel's real rate a host?

## The questions

They were tuned on one machine, with load and links divided by 20 or more. That cannot give ten hosts 21,667 requests a second each, with cores of their own, 11 GiB of data, and a network with real jitter.

1. Does goodput hold when the load rises to several times Kestrel's, and come back after it?
2. What do a kill, a pause, a restart and a silent death cost, beside 0.1.0 on the same machines? [133](133-real-size-and-240-machines.md) missed most of its goals.
3. Are living hosts still put on probation, and if so, why?

Pods share no traffic, so the smallest cluster that can tell is one pod at 6+2: ten servers, with loaders and a controller on machines of their own.
