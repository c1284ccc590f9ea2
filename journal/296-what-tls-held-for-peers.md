# 296 What TLS held for peers, outside the ledger

Subject: memory. Kind: bug. State: current.

Only four long writes may be unsent at once.

**How it showed.** In a test, 64 peers stopped reading, and TLS kept 28 MB of encrypted bytes for them. The ledger does not see those, so a congestion in a wide pod could take a node beyond its bound.

**Cause.** A long write is encrypted whole, to save system calls (`journal/140`), and what the socket does not take stays.

**Fix.** While four channels hold the rest of a long write, the others encrypt 32 KiB at a time. That is 2 MiB, and at most 32 KiB for each further peer.

**Cost.** More system calls in a rebuild, but only while four sockets are full.

**Test.** `peers_that_take_nothing_more_leave_little_in_tls`.
