# 1500 Logins took turns at a busy gateway

Subject: clients. Kind: bug. State: current.

All clients that wait for a login or for the map are now woken together, and share the outcome.

**Found** by a tester of recorded histories (a model), as ledger-7. 1,500 new connections each sent a write to a busy gateway. Those that waited were closed with no reply after 10 s, and of 750 that closed at once, one had its write run.

**Cause.** Each login took a fair lock, even to see that the last check was fresh. Once a queue had formed, the lock passed to one waiter in each round of the thread's tasks. The timeout for logins then dropped sessions with their requests. A refused login was worse, since each waiter asked the cluster again. Readings of the map had the same lock.

**Fix.** `shared_question.rs` wakes all waiters at once, and a fresh check is read with no wait. A refusal holds for all who were waiting for it. The time to learn that no password is needed no longer counts towards the timeout, and the client is watched for a hangup meanwhile.

**Test.** `a_burst_of_logins_shares_one_question_to_the_cluster`. It makes the queue slow by a wrong password, which needs no saturated thread.

**Cost.** A client whose password becomes valid during a check can get that check's refusal.
