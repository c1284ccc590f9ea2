# 1100 A manual by task

Subject: operating. State: current.

The guides were rewritten with one job for each page, plain sentences, and no budget of words.

**Problem.** [131](131-documents-for-readers.md) gave each kind of reader one short page. Every later fix and feature then added a clause to one of those pages. The guide for applications grew to 4,555 words under fourteen headings, with client settings, queues and compression side by side.
To stay short, sentences took on conditions and lost their nouns: "One that closes leaves that warning to its client's next." No page for users said what a lane, a pod or the map is, though all used those words.

|option|verdict|
|---|---|
|Keep the four guides, and only reword them|Rejected. Plain sentences are longer, so the longest page would have passed 5,000 words.|
|Define each term on every page that uses it|Rejected. A lane cannot be explained without a stripe and parity, which takes a screen.|
|Use no coined word at all|Rejected. `status`, the errors and the metrics say *lane* and *stripe*.|
|One page of terms, and one page for each job|Chosen. The four guides became ten, and each links to that page.|

131 had rejected a page for each feature, since an operator who is paged needed four of them. That still holds, so the runbook keeps every failure, and goes by symptom. Only planned work left it.

**The promises** keep their strength. A script compared the names of the tests that the page cites before and after, and the two sets are equal. Two sentences were made to agree with limits that the page already had:

- Promise 2 said that `SCAN` fails if lanes move. It can also miss keys, as the known limits said.
- Promise 9 excuses a node that is dropped from the cluster. It now says that a restart counts, since the process joins as a new node.

The sentence on old files was suspected of being stale, and is not. [332](332-old-files-under-a-living-node.md) still describes the code: old files with their log fail the lanes, and old pages alone count as damage. It was reworded.

**How claims were checked.** Ten servers and a controller ran in a network namespace, and the guides' commands were typed against them: forming, a drain, one death, three deaths, `restore --lost`, a flush and its undoing, an export, and a live move there and back.
The output in the guides is from those runs. Most timeouts and sizes of the client's side were compared with their constants. The figures of sizing and of backups' costs were carried over.

**What was wrong.**

- A live move had its steps in an unsafe order. Applications were to turn to the other side on `LOADING` before the import had closed Stripewell. A Redis that restarts says `LOADING` too, and would have sent them to an open and empty cluster.
- The runbook said that a refused drain stays in force. Only one that stalls does.
- The runbook had no entry for a power cut, which is the one failure that loses every key.
- The guide to deploying did not name the Prometheus jobs that the alerts expect. Nor did it say that the sample's `rack` must be changed or removed.
- The page on testing gave 3 as the format of state directories, which is 4.
