# 5116 ioredis sent no reset with TLS

Subject: clients. Kind: bug. State: current.

A flush that was given up in a cut arrived afterwards, and deleted a confirmed write.

**Found by** packages10-5.

**How it showed.** With TLS only, 2 times of 2.

**Cause.** A flush has no ticket, so only a reset keeps the kernel from sending it again. Node.js offers none on a TLS socket.

**Fix.** The package has the TCP handle beneath close with a reset.

**Cost.** That handle is private to Node.js. If it changes, the close is a plain one again, and the scene fails.

**Test.** `a_silent_connection_with_tls_is_reset`, in `clients/packages/tests/scenes.py`.
