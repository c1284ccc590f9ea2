# 5118 A message behind a long pop was not sent

Subject: clients. Kind: bug. State: current.

A pop with no timeout is not sent again while a message waits behind it.

**Found by** packages10-6.

**How it showed.** In `BLPOP 0`, `PUBLISH`, the message was uncertain and never sent, if the job took over 32 s.

**Cause.** The pop's resending resets the connection, which ends the message's only try.

**Fix.** Such a pop has no deadline. With ioredis and Lettuce that goes for a flush or a search behind it too, but not for `PING`. In Go, a pop waits for the replies to earlier messages, which a timeout would drop.

To hold the message until the pop has ended would keep the deadline. But at the nodes the message may be for another node, and be what the pop waits for.

**Cost.** Such a pop waits for ever at a frozen node, as with the library alone.

**Test.** `the_messages_around_a_long_pop_are_sent`, in `clients/packages/tests/scenes.py`.
