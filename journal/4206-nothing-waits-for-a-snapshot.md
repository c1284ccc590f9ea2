# 4206 Nothing waits for a snapshot

Subject: clients. State: current.

A full snapshot used to hold up every write of its lane until its script had ended. That wait had no deadline, and bred [4207](4207-two-scripts-in-one-lane.md) and [4208](4208-a-frozen-client-kept-its-snapshot.md).

|option|verdict|
|---|---|
|Give the wait a deadline.|Other slots still wait, and then fail for a script that is not theirs.|
|Let the snapshot grow.|It can reach twice the lane's length.|
|**End the snapshot, and start its script again.**|Chosen. The script pays, and nobody else.|

The script's own draft does not count towards the bound, or a script with a long journal would be ended by the next write of any other slot. Only maintenance that no write waits for still rests beside a snapshot that is filling. The evictor used to rest too, and so made other slots' writes wait.

That alone starved scripts: [4222](4222-a-neighbour-starved-a-script.md) has what a second try now gets, and the tests.
