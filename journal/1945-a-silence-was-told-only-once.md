# 1945 A silence was told only once

Subject: clients. Kind: bug. State: current.

A sender that the map calls silent makes another gap when its link fails.

**Found** by a tester of the mended gateway (a model), as tried-gateway-3. A publisher's node was cut off from the controller and from a subscriber's node. The subscriber was closed, and subscribed again. The publisher's node answered 31 more messages and lost its power. The new subscription stayed open for 21 s more.

**Cause.** The witnesses had told that silence already, though they still reached the sender.

**Fix.** They go on probing it, and tell of a gap again 3 s after their own link fails. In the tester's script the subscriber is now closed within 4 s of the loss of power.

**What is left.** If only the link between the two nodes is cut, the messages wait for as long as that lasts, and nobody is closed. They are not lost unless the sender ends or its backlog overflows, and either is told.

**Test.** `a_later_subscriber_is_closed_if_a_sender_that_was_called_silent_goes_dark`.

**Cost.** None.
