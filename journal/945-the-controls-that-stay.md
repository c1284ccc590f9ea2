# 945 The controls that stay

Subject: overload. State: current.

A second look found no more of the nine flow controls that a follower's window could replace without giving up a bound.

**Question.** The [window](856-the-window-of-a-link.md) replaced two controls of nine. It bounds one thing: the bytes that a link has yet to deliver. For each of the other seven, is there a case in which every window is open and the write must still wait? These cases are reasoned from the code, and none was run.

|control|the case|without it|
|---|---|---|
|a lane's unsaved bytes|A follower has fenced or frozen one lane. Its link delivers at full speed.|That lane's log, its tail and each look back grow by 100 MB a second.|
|the node's unsaved bytes|One death changes the epoch of all a node's lanes, and none saves until it is confirmed.|Each takes its own 512 KiB, in three logs. For 100 lanes that is 50 MiB at the owner, where a small node's whole allowance is 16.|
|permits|Twenty owners each send one write of 2.7 MB. A window must let one write pass, whatever its size.|Both parities of a group pass their memory ([259](259-large-writes-take-turns.md)).|
|claims|A lane grows slowly.|A parity runs out of memory for pages, and cannot refuse the delta.|
|room in the tmpfs|Another program fills the owner's own tmpfs.|The lane goes on in private memory, and no longer survives a restart.|
|the backup's log|The bucket is slow.|Saved deltas pile up at the owner, or the backup has a gap.|
|the debt of compaction|All values shrink.|Holes take the cluster over 1.7 times its data.|

Two mergers came closest.

- **Cap each window by the owner's own share, and drop the node's total.** That bounds what is on its way, but not what has been delivered and is unsaved, which is the second case.
  To count a delta until it is saved would cover that. But one frozen lane would then fill its links' windows, so each other lane would need leave to send one write regardless. That is the present rule again, and with hundreds of lanes it would undo the bound on a thin link's queue.
- **Ask for a larger window in a frame's header, in place of a permit.** It would save three messages. The follower's queue, the order of asking that prevents a deadlock, and the lapse would all remain, and each frame would be longer.

Claims, the tmpfs, the backup and compaction are not about a flow to a follower at all. So four controls bound deltas on their way: the window, the lane's and the node's unsaved bytes, and permits.
