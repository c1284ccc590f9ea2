# 1946 BullMQ takes an uncertain completion for a failure

Subject: clients. Kind: bug. State: current.

The `completed` events that BullMQ missed through a gateway were never written, since the library had failed those jobs.

**Found** by a tester (a model), as a lead: 3 of 13,000 events were missing across failovers.

**The trace.** Eight queues ran through a gateway, while their owners were killed, stopped or paused 45 times. Of 47,529 jobs that were done, 4 had no `completed` event. The listeners had heard every such event in the streams, exactly once.
All four jobs were in the state `failed`, with the gateway's `UNCERTAIN` as their reason. Their node had failed with the script that completes a job in flight, and BullMQ takes any error of that script for the job's own.

**Verdict.** No promise is broken, and nothing was changed. A gateway must not send a write twice. The guide now says to give jobs `attempts`.
