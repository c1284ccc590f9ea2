# 1050 Four failing seeds

Subject: testing. Kind: bug. State: current.

Of four seeds that failed in a sweep of about 10,000, three were wrong verdicts of the simulator, and one is a known bug by a second way.

Each is now a script, since the next change will alter the seed's run.

|seed|verdict|cause|now|
|---|---|---|---|
|50007958|a needless rebuild|An heir began an empty layer, and its tmpfs had no room for the files. Its next process begins the layer again, but only once it has a map. The oracle judged it before that.|The lane is owed until the process has a map, and is judged then. A second script shows that a node which never begins it again is caught.|
|50000671|the status does not say that a lane is refused|The map had called the owner dead, and no quorum was left. The controllers had told the nodes that it was back, so it served and the status was right. The audit went by the map alone.|The audit reads such a lane's keys, which it never did before.|
|50000983|a stripe is halted though k lanes are sound|Most votes and k of the stripe's holders had lost their memory, so promise 4 lets it be unverified. One of the k was a stand-in, which the oracle did not count.|**This is a new excuse.** A halt passes if the map calls the stripe unverified, *and* by the simulator's own record most machines have lost their memory, k of the stripe's among them.|
|50003312|a false `BeyondRepair`|The store forgot the end of a *move*, and the vote stayed with a former holder that then died. [922](922-two-seeds-judged.md) has the same for a rebuild.|No key was lost, but it took `accept-loss`. [1120](1120-a-forgotten-change-is-taken-from-a-voter.md) has since taken the step under *Next*.|

## Four older seeds

Seeds 404, 9301352, 1000000001142 and 1000000001246 had failed on earlier builds. They pass now, which shows nothing, since their runs have changed.

- **404** failed again on a program of its time, for the same cause as 50007958.
- **9301352** did not fail on two programs from near its time. Its verdict was that of 50000671, so the cause is probably the same.
- **The other two are not explained.** Neither their builds nor their verdicts were kept. A failing seed is worth little without its commit.

## Next

A controller keeps a record of the last version that it saw win. With the voters that are left, that could show that an accepted change has won, which would cure both forms of the known bug.
