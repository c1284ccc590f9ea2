# 1336 A gateway's probe did not pass a load balancer

Subject: clients. Kind: bug. State: current.

A gateway no longer probes: it stops the held writes of any client that hangs up late, and answers them with errors.

**Found** by a tester of the mended gateway (a model), as mended-gateway-4. Behind HAProxy, and on a connection that went on sending reads, a timed-out write still undid a confirmed one.

**Cause.** Journal/1302 asked for a silence of 200 ms before the hangup, and for a reset in answer to a byte of urgent data. A multiplexing client is never silent. HAProxy passes a close on as a half-close, and skips that byte.

**Fix.** The probe existed so as not to drop a half-closed client's writes in silence. Errors do that as well, and need no guess: the write in flight gets `UNCERTAIN`, later ones get `TRYAGAIN`, and reads still run. A hangup is late also if it comes while a request has been waiting for 200 ms.

**Test.** `a_gateway_stops_held_writes_behind_a_balancer_a_long_pipeline_or_other_requests`.

**Cost.** A client that half-closes while one of its requests has been waiting for 200 ms gets errors where a node would run its writes.
