# 1363 A message counts as a write

Subject: clients. Kind: bug. State: current.

A request that has published gets `UNCERTAIN` if what it read is not confirmed in time, since its message may still be sent.

**Found** by a tester with a recorded check (a model), as record-3.

**How it showed.** A parity and the controller were paused for just over 3 s. A transaction that changed no key but published got `TRYAGAIN`, and its message was then delivered, 36 times of 36.

**The cause.** The reply chose its error by whether a key had changed, and gave up after 3 s. The message waits for the same unsaved write for 13 s.

**The fix.** A request that publishes counts as a write. To withdraw the message at the timeout would not do: the broker may already have sent it while the reply waited behind another.

**Cost.** None but the less useful error.

**Test.** `a_transaction_whose_message_may_yet_be_sent_is_not_called_refused`.
