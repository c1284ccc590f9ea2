# 2807 An attempt to break gathers

Subject: testing. State: current.

Faults during repairs on real processes gave no wrong answer, no exit and no stalled repair that gathers had caused.

The tester (a model) had not written them. Nine nodes at 4+2 or ten at 6+2 held 75 to 440 MB, with a cluster secret. Four clients overwrote and read keys through a gateway, and checked every byte and its version. Each round killed a node, added one further fault, waited for `protected`, and ran a scrub. Every third round read all keys.

|further fault|outcome|
|---|---|
|A second death, the node's return and second death, a restart, a drain, or pauses of a source|Repaired.|
|Resets of peers' connections, every 0.1 s|Repaired.|
|Half of the new connections dropped in silence; or every new connection refused; or only long packets dropped|Repaired, in 4 to 7 s.|
|0.5% loss, or a link of 80 Mbit/s|Repaired. At 80 Mbit/s in 9.5 to 10.0 s, and in 9.3 to 14.2 s with no gathers.|
|A further secret, loaded three times|Repaired.|
|Bytes changed in a source's state directory|Found and mended.|
|`--memory 110MiB`, with two deaths|Repaired, with at most 68 MB resident.|
|Two nodes with one file descriptor left|Twice a lane stayed in `TRYAGAIN` until the limit was raised. One of those was a build with no gathers.|

**A lead, by reading.** Peers get a quarter of a node's open files, and bulk connections can triple what each takes. With a limit of 1,024, a pod of over about 85 nodes could run out.

**A wrong turn.** The first two series, some 55 rounds, had no limit on the link: the kernel lacked `netem`, and the script hid the error. Many of their repairs had ended before the further fault. The table is of the series that followed, with `tbf`, in which `status` showed a repair at nearly every fault.

**Not tried:** TLS with certificates, nodes of version 3, and separate machines.
