# 469 Suspicions that were never reproduced

Subject: testing. Kind: bug. State: current.

What is left of them, and three failures that were seen once.

The reviews of d1f111d reasoned some faults that they did not show. Most have had a fix since, and an entry above. These have not. None is known to lose data or answer wrongly.

|suspicion|how it stands|
|---|---|
|A map of 960 nodes with over eight layers in every stripe passes etcd's default limit on a request, and then no change is stored.|Not tried. Nothing bounds the layers, and since [203](203-a-refusal-was-taken-for-a-death.md) each heir that dies adds one.|
|A restarted node joins only once it has seen the latest drop, so hundreds that restart at once on a starved machine take a minute.|Not tried again.|
|`CLUSTER SLOTS` grows to 1.4 MB on 960 nodes, and is copied for each client.|Not tried.|
|A lane that has spilled out of its files is bounded only by `--memory`.|So is every lane with no state directory. A lack of room no longer causes a spill ([204](204-a-full-tmpfs-cost-lanes.md)).|
|Someone on the path can forge `MISDIRECTED`, and so have a node replaced.|So can a forged reset. Neither drops a layer any more.|
|On loopback, a password without a secret leaves the other ports open.|Still so, and security.md says it.|

Three failures were each seen once, left no logs, and are unexplained:

- A node had exited after a restart on old `.log` files, in one run of 363. Such files are now refused at the start ([218](218-old-lane-files-were-believed.md)).
- With a prototype of [the witnesses](201-a-long-pause-counted-as-a-failure.md), two nodes that had resumed were still counted as away after 20 s, in one run of about 200.
- A rebuild stalled in torture, on a starved machine ([308](308-verdicts-of-the-recorded-check.md)).
