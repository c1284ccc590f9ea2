# 3002 A gateway shares pipelined reads

Subject: speed. State: current.

Lone and pipelined reads of a hot key ride the same requests, which a gateway's thread sends at most every 0.3 ms.

**Problem.** With 20,000 reads a second of one 1 KB key through a gateway, and 100 Mbit/s at the node, the read p99 was 14 s. [Only lone reads were shared](2806-clients-of-a-gateway-share-a-read.md). A client that sends at its own pace pipelines as soon as a reply is late. So one hiccup made most reads unshared, those filled the link, and the link kept every client late. A near node made it worse: with a round trip of 0.1 ms, the shared reads alone took most of the link.

|option|verdict|
|---|---|
|Let the short way keep a pipeline, one request at a time.|A cold read at its head would hand all the hot ones behind it to the session.|
|Send gateways to [fronts](3000-fronts-for-a-hot-slot.md).|A link's batches, skips and claims would all have to pass through a front, and the front's link would fill instead.|
|Share at the link, among the unsent requests.|Only the reads of one turn would meet.|
|**One table of hot reads for the short way and the sessions.**|Chosen. It replaces the short way's own flights.|

Each read is counted in one of 256 counters. A lone read rides from the second in 10 ms. A pipelined one rides from the sixteenth, since its whole pipeline may wait one round trip more. It rides only if its pipeline has nothing but copies of it for that slot, so there is no order to keep.

On real machines the pipelines were 25 deep, and half of them had a write of the same key. So a run of equal reads is also sent as one, which leaves such a pipeline three requests.
