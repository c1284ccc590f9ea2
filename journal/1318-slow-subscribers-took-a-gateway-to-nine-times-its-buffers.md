# 1318 Slow subscribers took a gateway to nine times its buffers

Subject: clients. Kind: bug. State: current.

A subscriber's queue is charged to its account, and holds one long message.

**Found** by a tester of the gateway (a model), as gateway-6. With `--buffers 128MiB`, sixty subscribers that did not read took 1,168 MiB.

**Cause.** Each had a queue of 16 messages of any size, which nothing counted.

**Fix.** The queue and the message that is arriving are charged. After a long message, the link is not read until the queue is empty. An eviction wakes the session, which may be waiting for a socket that takes nothing. The same case now takes 196 MiB.

**Test.** `subscribers_that_do_not_read_stay_within_a_gateway_s_buffers`.
