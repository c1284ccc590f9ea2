# 4022 Claims knew only the keys that were named

Subject: clients. Kind: bug. State: current.

A left flush or script undid later writes, and a later long script passed a left write.

**Found by** plain8-3, k7 and scripts8-6.

**How it showed.** Behind a long request, a closed client's `FLUSHALL` deleted 5 of 5 later writes, and its script's undeclared key undid as many. A long script got `OK`, and its key later had the closed client's value.

**Cause.** A left request claimed only the keys in its words. A later one was checked only command by command, and a long script's fork and a flush ask about no key. By reading, a later flush also let a left write bring its key back.

**Fix and cost.** [Claims on whole slots and on all keys](4020-one-rule-at-every-hangup.md#what-is-claimed). A gateway asks for those with `WIDEN`, which a node of 0.4.0 refuses without harm.

**Tests.** `a_left_flush_or_script_claims_all_that_it_could_touch` and `a_later_flush_or_long_script_waits_for_a_left_write`.
