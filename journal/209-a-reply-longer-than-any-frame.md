# 209 A layer's reply was longer than any frame

Subject: protocol. Kind: bug. State: current.

Long messages are sent in parts.

**How it showed.** Both parities paused with large writes in flight, two machines died, and the parities woke. Their return never ended, and the dead lanes' keys stayed out.

**Cause.** A layer sends the seams and tails of all k lanes in one message. The receiver refuses a frame of over 64 MiB, and the sender sent it again on every connection.

**Fix.** The sender cuts any lane's message of over 8 MiB into parts, and the receiver joins them before it acts. So no message of a lane, present or future, can pass the bound.

**Cost.** One new message, and a copy at each end of those that are cut.

**Tests.** `a_message_that_is_longer_than_any_frame_arrives_in_parts`. The simulator's parts have 512 bytes, so most seeds send some, through resets and deferrals.
In two seeds of five, the bounds on catching up are shrunk to its size too.
