# 1330 A queue of events closed every client

Subject: overload. Kind: bug. State: current.

A client is closed only for bytes that its close would free.

**Found** by a tester of stress (a model), as stress-3. With one subscriber to events of expiry and two million keys that expired together, all 30 other clients of its node were closed, up to 1,147 times in all.

**Cause.** The broker's queue counted among the clients' buffers. `shrink_buffers` closed clients until those were under their limit, which no close could bring about.

**Fix.** The decisions to close leave the broker's bytes out. Those have their own bounds, at which publishers are slowed down and subscribers are closed.

**Test.** `a_flood_of_events_closes_no_client_that_has_not_subscribed`.
