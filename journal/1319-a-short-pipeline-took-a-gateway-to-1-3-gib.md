# 1319 A short pipeline took a gateway to 1.3 GiB

Subject: clients. Kind: bug. State: current.

A gateway keeps only scripts that a node has accepted, and sends a body once.

**Found** by a tester of the gateway (a model), as gateway-7. After a refused `EVAL` of 1 MiB, 1,000 pipelined `EVALSHA`s took 1,365 MiB.

**Cause.** Any body was remembered, and copied into each request that named it.

**Fix.** A body is remembered once a node has run it, so it has at most 64 KiB, and its user had the right. One try carries each body once for each node, and about 1 MiB of them in all, which is charged. The same case now takes 15 MiB.

**Test.** `a_gateway_keeps_only_accepted_scripts_and_sends_each_body_once`.
