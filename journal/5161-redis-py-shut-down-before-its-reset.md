# 5161 redis-py shut its socket down before the reset

Subject: clients. Kind: bug. State: current.

**Found by** the scene `a_silent_connection_is_reset`, once, in a full run of CI.

**Cause.** The package asks for a reset, and then has the library disconnect. The blocking client calls `shutdown` before `close`. So for a moment the server sees a client that has only stopped sending, and would still run what it has left.

**Fix.** The package closes the socket itself first.

**Test.** That scene, unchanged. It then passed 28 times in a row beside other load.
