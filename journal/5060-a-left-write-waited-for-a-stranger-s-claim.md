# 5060 A left write waited for a stranger's claim

Subject: clients. Kind: bug. State: current.

A client that has hung up waits only 10 ms for other clients' claims.

**Found by** hangups10-1. Release 0.4.0 has it too.

**How it showed.** A stranger closed on a slow pipeline with one key at a silent node. Other clients then wrote keys of sound nodes and closed, and wrote them again 0.4 s later. All ten later writes were undone.

**Cause.** A new connection's first write waits until closed clients have their claims, and the silent node kept that from happening for 2 s. The waiting write had no claims of its own, and was not stopped either.

**Fix.** That wait ends after 10 ms if the waiter has hung up. The stranger's claims have then reached every sound node. To have the waiter claim while it waits would bring back [the chain of waits](5051-a-crowd-that-closed-held-up-itself.md), and to stop it would drop a write that no fault has touched.

**Cost.** A half-closed client's first write can pass a closed client's pipeline whose claims take over 10 ms. A client that stays still waits for up to 2 s.

**Test.** `a_write_that_is_left_behind_a_stranger_s_unanswered_claim_undoes_nothing`.
