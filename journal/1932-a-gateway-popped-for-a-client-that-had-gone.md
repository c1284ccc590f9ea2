# 1932 A gateway popped for a client that had gone

Subject: clients. Kind: bug. State: current.

A blocking pop of a client that has hung up runs only if that client has acknowledged its earlier replies, and none of its requests was held up.

**Found** by a tester of stock clients (a model), as third-clients-6, which [1651](1651-a-wait-for-a-lock-had-no-age.md) fixed only at a node. A worker sent a write and `BLPOP`, and closed within 0.2 s while the write waited for a lock. The job was popped for nobody.

**Cause.** So early a hangup may be a half-close, whose requests must run. The pop went on a link of its own, so its node did not know of the wait. Not even a reset stopped it. A pop on several slots had the same fault by itself, since a held poll's node was not told of the hangup.

**Fix.** The reply before the pop is written first. A client that has closed answers that with a reset, and a half-closed one acknowledges it. That is exact, but a load balancer acknowledges for both. So a wait of 0.2 s that ends after the hangup forbids pops too. A poll now passes the hangup on, as any blocked command does.

**What is left.** A client that sends a pop and closes at once still takes an element that is there, as in Redis. Behind a balancer, "at once" is 0.2 s.

**Tests.** `a_gateway_pops_nothing_for_a_client_that_is_gone_by_the_reply_before`, `a_gateway_pops_nothing_behind_a_held_write_whose_client_has_hung_up` and `a_held_poll_pops_nothing_for_a_client_that_has_hung_up`.

**Cost.** A half-closed client's pop waits for an acknowledgement, and gets an error behind a slow request.

## What a tester found

A tester of this change (a model) found, as tried-gateway-4, that a half-closed client lost its requests behind a pop on several slots. A node had closed the link of the first, empty poll, as 0.2.0 does for any waiter that hangs up. With this release's nodes it did not repeat here.
A poll's link is now shut down only once it has been unanswered for 0.1 s. The test is `a_gateway_does_not_pass_a_half_close_on_behind_a_poll_that_is_answered_soon`.
