# 1260 Replicas of replicas are fenced

Subject: backups. Kind: bug. State: current.

A replica of a replica was never fenced, so a survey now follows every server's master and replicas.

**Found by.** A tester of the live move (a model), as moving-7.

**How it showed.** After `--finish`, the last replica of a chain answered with an old value.

**Cause.** Only the master was asked for its replicas.

**Fix.** [The survey](1250-no-server-of-a-source-is-believed-alone.md) asks in waves, until no answer names a new address. Refusing chains would have needed the same walk.

**Test.** `waiting_clients_subscribers_and_replicas_of_replicas_are_closed_too`.

**Cost.** Nodes must reach those replicas too.
