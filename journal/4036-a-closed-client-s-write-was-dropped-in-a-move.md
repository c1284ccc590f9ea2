# 4036 A closed client's write was dropped in a move

Subject: clients. Kind: bug. State: current.

A gateway tries a closed client's write again for 0.2 s, unless it has had claims or has waited for a long request.

**Found by** order9-4, in 80f5cd4c.

**How it showed.** Clients that write and close at once lost 9 of 9,590 writes in three joins and two drains.

**Cause.** [The rule at a hangup](4020-one-rule-at-every-hangup.md#at-a-gateway) took every try after a refresh of the map for a fault. A slot's move makes such tries too.

**Fix.** A call counts as held up only 0.2 s after its first try, as in 0.4.0. **Cost.** For that long, a later write can overtake it.

**Test.** None in the repository: the tester's case was run by hand.
