# 3503 Unread replies at a front

Subject: overload. Kind: bug. State: current.

A front tells the owner how much it may answer to each batch.

**Problem.** [No test](3405-what-the-whole-suite-found.md) bounded a front's memory under clients that do not read. An owner holds each client to its share as it writes the replies. A front's replies come from outside, up to 256 KiB a batch, and count only once they are there. So 200 clients with different reads could bring it 50 MB at once.

|option|verdict|
|---|---|
|Always grant an equal share for each client.|With thousands of idle clients, a pipeline would get one reply in each round trip.|
|**Grant less the more batches are under way.**|Chosen. The nth gets a 16th of the clients' memory over n, and at least 16 KiB, so the sum grows with the logarithm.|

With 200 clients of 2,000 reads of 4 KB, the front's peak is 26 MB, where it may take 50.

**The test then found more.** On a starved machine, four runs of five got `MOVED` in the middle of a pipeline. Each wait of over 100 ms for a batch counted towards the pipeline's [one deadline](932-planned-stops-with-no-spare-host.md), and smaller batches meant more waits. Waits for forwarded reads no longer count. A pipeline with applied writes has a deadline of its own.
That was not all, since the next run failed too, with nothing in any log. By reading, a batch of reads that had queued for 0.2 s at a busy owner expired, and went to the back of the queue. It now runs. And a least grant of 4 KiB made a batch of every two replies, so that the owner answered only about 12,000 reads a second.
**Two runs of three still failed.** I then let a read wait beyond its 1.5 s for as long as its owner kept answering. Four runs of four failed with that, so it was dropped.
In two of the first runs a node was also put on probation, which can rightly move the slot's clients.

**The likely cause was in the test.** Its two crowds were two tests, and every failure came while they ran at once. Their sockets' memory then stood still at 1.7 GB, and the kernel dropped packets (43 in a receive queue, with as many timeouts). That is a fault of the network, after which a redirection is right. Alone, the failing test passed three times of three. The crowds now take turns, with the same sizes and limits. So the two changes above were made on wrong guesses, though each removes a real way to be redirected.
