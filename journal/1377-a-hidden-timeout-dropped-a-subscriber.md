# 1377 A hidden timeout dropped a subscriber

Subject: clients. Kind: bug. State: current.

The guide's dialer for go-redis leaves the errors of a subscriber's connection as they are.

**Found** by a tester who ran a ledger on stock clients (a model), as ledger-5. No release had the bug.

**How it showed.** A subscriber that polled with `ReceiveTimeout` heard 271 of 300 messages, with no fault.

**The cause.** [The dialer](1361-no-node-can-tell-a-repeat-from-a-new-write.md) hid the kind of every error. go-redis keeps a subscriber's connection only after an error that it knows for a timeout, so it subscribed anew after each poll.

**The fix.** A connection that has sent a subscription passes its errors on. It carries no write. A second client for subscribers would do too, but a program that forgot it would lose messages in silence.

**Cost.** One match of a pattern for each write to a socket.

**Test.** `TestOnlyASubscriberSeesItsTimeouts`, which runs with the recorded check's own tests.

The class for redis-py had the same mistake, so that a subscriber ended at a gateway's restart (a model, as second-clients-5). It has the same fix, and no test in the suite. That case still fails: the subscriber now tries to connect again, but only once, since the settings for a gateway have no retries. Retries would also repeat a pipeline after `LOADING`.
