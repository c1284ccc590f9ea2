# 4025 A lost acknowledgement passed for a live client

Subject: clients. Kind: bug. State: current.

This bug is open. Its fix was built, harmed live clients, and was undone.

**Found by** k2.

**How it showed.** After an outage of 4 s, the node's packets were lost for 0.1 s more. All ten late writes ran, and undid confirmed ones.

**Cause.** A kernel keeps its close back until the request before it is acknowledged. So the node sent that acknowledgement, and took two round trips of silence for a client that was still there. [3505](3505-a-lost-probe-passed-for-an-answer.md) had mended the same guess only for a client that had hung up.

|option|verdict|
|---|---|
|Wait longer, or acknowledge twice.|Still a guess, and nothing answers a bare acknowledgement.|
|Wait for the next keepalive's answer.|An event, but Linux sends none within a second of input. That is the guide's timeout.|
|Answer `ASK`, as after a lane's return.|Jedis's pipelines, plain connections and a gateway's clients follow none.|
|Send the urgent byte to every client in doubt.|Built in 80f5cd4c, and k2's case passed: an open socket acknowledges the byte, and a closed one resets. Undone, for the two reasons below.|

- **order9-2.** A proxy that splices, as Go's `io.Copy` does, never gets past an urgent byte. After an outage of 2 s, a write ran and its reply never came, 6 times of 6.
- **order9-3.** TCP marks only one urgent byte, so a second turns an unread first into data. I had waited for the first to be acknowledged, but it must have been read. A client with a reply unread through two outages got a stray newline.

Both need only one outage or two, where k2 needs a second loss just after an outage. So the urgent byte goes only to clients that have hung up, as in 0.4.0.

**Left to try.** The keepalive's answer is a true event, and no client sees it. It would hold each connection's first write after an outage for over a second.

**Test.** `known_bug_a_late_write_runs_if_its_acknowledgement_is_lost_too`.
