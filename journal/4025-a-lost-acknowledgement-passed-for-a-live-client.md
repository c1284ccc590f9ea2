# 4025 A lost acknowledgement passed for a live client

Subject: clients. Kind: bug. State: current.

A write that is in doubt runs only once its client's kernel has acknowledged a byte of urgent data.

**Found by** k2.

**How it showed.** After an outage of 4 s, the node's packets were lost for 0.1 s more. All ten late writes ran, and undid confirmed ones.

**Cause.** A kernel keeps its close back until the request before it is acknowledged. So the node sent that acknowledgement, and took two round trips of silence for a client that was still there. [3505](3505-a-lost-probe-passed-for-an-answer.md) had mended the same guess only for a client that had hung up.

|option|verdict|
|---|---|
|Wait longer, or acknowledge twice.|Still a guess, and nothing answers a bare acknowledgement.|
|Wait for the next keepalive's answer.|An event, but Linux sends none within a second of input. That is the guide's timeout.|
|Answer `ASK`, as after a lane's return.|Jedis's pipelines, plain connections and a gateway's clients follow none.|
|**Send the urgent byte to every client in doubt.**|Chosen. An open socket acknowledges it, and a closed one resets.|

TCP marks only one urgent byte, so it is sent only when all earlier output has arrived. One answer ends the doubt about the whole path. The timers, their extensions and the estimate of the round trip are deleted, at nodes and gateways.

**Cost.** A connection's first write after an outage waits for a delayed acknowledgement, up to about 50 ms. A firewall that clears TCP's urgent flag would show the client a stray newline then, which fails that one call. A gateway closes a client that answers nothing for 1.5 s.

**Tests.** `a_write_behind_a_broken_path_is_in_doubt_until_its_client_acknowledges_the_urgent_byte` and `an_open_client_acknowledges_a_probe_unseen_and_a_closed_one_never`.
