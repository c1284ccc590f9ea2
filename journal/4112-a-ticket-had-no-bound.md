# 4112 A ticket had no bound

Subject: clients. Kind: bug. State: current.

A ticket could name millions of watches, and a gateway copied them for each slot.

**Found** by tickets8-9: a gateway grew to 1.1 GiB, and a node stalled for 0.9 s.

**Cause.** `Ticket::parse` took any number, and `share_ticket` cloned them.

**Fix.** A ticket names at most 10,000, as many as a connection may have. Only a whole transaction passes them on.

**Cost.** None.

**Test.** `a_bad_ticket_gets_a_clear_error_and_changes_nothing`, `every_share_has_its_client_s_ticket_and_is_superseded_only_with_all_others`.
