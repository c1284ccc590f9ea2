# 2060 Old maps are converted as they open

Subject: formats. State: current.

Processes speak only versions 3 and 4, and a map, change or vote that was stored at version 1 or 2 becomes one of version 3 as it is read.

**The problem.** Release 0.3.0 spoke versions 2 and 3. Every new mechanism would have had to run beside 0.2.0, whose nodes lacked a dozen messages, and the suite built two old releases. But what those releases stored must still open.

|option|verdict|
|---|---|
|Refuse a map of version 2, and send the operator to 0.3.0. The code already did that.|A stored map would no longer open in a later build.|
|Open it at version 2, and let the first vote raise it.|Every gate of version 2 would have to stay for that one vote, and no new node could be a member of that map.|
|**Convert it as it is read**, as [740](740-the-upgrade-from-the-first-release.md) does for version 1.|Chosen. Only the cluster version and the members' versions change, so a converted change still leads from one converted map to the next.|

**The danger of converting.** A cluster of 0.3.0 may still run at version 2, if nobody raised it. A new controller would convert the stored map, while the living nodes kept theirs. The first change that admits a new node would then be malformed to every old one.
So converted members are given the range 3 to 3, which no release has. A controller whose whole map is of such members exits when it meets a node that speaks version 2, and says to raise the version. It has proposed nothing by then, since it needs those nodes' votes.

**Two wrong guesses.**

- The first plan converted by the version in each record. That is wrong for a vote, which is stored in the oldest version that can hold it, whatever the cluster's. A change of a cluster at version 3 would have been altered after it was accepted. A vote is converted only if its contents could not belong to version 3.
- The controller sends an empty list for "no list was shown", with a comment that blamed 0.2.0's command. To send none instead failed seven of the controller's tests, which read the message as that command did. The layout is released, so the empty list stays.

**Checks.** Real processes of 0.2.0 and 0.3.0 wrote new fixtures: a folder, etcd's keys, a state directory's records, a backup and an export. A lane's files are tied to their inodes, so no fixture can hold a whole state directory.
Before the old programs left the suite, its tests of a stop and a start were run once against each:

|old program|passed|could not set themselves up|
|---|---|---|
|0.1.0|17|1, which needs lists|
|0.2.0|15|3, which were written for 0.1.0's files and its lack of a vote|

Two of those three now allow for `map-changes`, and run against 0.3.0. The third, of an emptied store, needs the program of 0.1.0. Its rule is now tested only on that release's saved map, which is weaker.

**What else went.** `--verify-reads`, `--no-verify-reads` and `--etcd-keep-history` had no effect. A newcomer no longer notes that it has voted in the last resort, since the map has said so since version 3.
