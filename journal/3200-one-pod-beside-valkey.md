# 3200 One pod beside Valkey

Subject: machines. State: open.

## The questions

One machine cannot give twelve servers their own memory, cores and links, and its hosts all stop together.

1. On twelve servers of 8 cores, do 99.9% of requests take under 20 ms, in calm and beside a host that stutters or loses packets?
2. How long does a dead server take with the new pacer, which has never run on separate machines, and what do reads feel?
3. What does Valkey with two replicas do on the same machines?
4. The first machines lost a fifth of their time. What do the same build and 12 GiB a server do on machines that are chosen for losing little?
5. Even echoes were late on those. What does the pod do on one otherwise idle machine of 32 cores, with no tunnel?
6. Do the staged probation and the new rebuild (94dcae91) hold on separate machines, through one death and then two?
7. With all of that landed and 12 GiB a server: how long does one death take, then two, and what does Valkey do on those machines?
