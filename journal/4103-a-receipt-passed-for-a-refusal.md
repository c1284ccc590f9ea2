# 4103 A receipt passed for a refusal

Subject: clients. Kind: bug. State: current.

A script's error differed between a node and a gateway, and one that began with `NOSCRIPT` ended the gateway.

**Found** by rights8-2 and tickets8-6, and packages8-22 for the packages.

**Cause.** The mark of a script's error was saved as the first try's connection had it. The gateway took `NOSCRIPT` for any request as a call for a script's body, and sought a digest in `MULTI`.

**Fix.** [Errors are marked by one table](4101-one-table-of-errors.md), anew for each try. Only `EVALSHA` is sent again with a body. A panic in a gateway's session closes that session, and takes back what it has half written to a link.

**Cost.** With a ticket, a script's error that begins like a node's has `SCRIPTERROR` before it.

**Test.** `a_script_s_error_is_marked_by_the_connection_of_each_try`, `only_a_digest_is_sent_again_with_its_script`, `a_client_with_a_ticket_is_told_that_a_refusal_is_its_script_s`.
