# 5056 Withdrawn passwords delayed a failover

Subject: clients. Kind: bug. State: current.

A gateway reads the map with the login that last did so. If that is refused, it tries all the others at once.

**Found by** last9-3.

**How it showed.** 40 users with idle clients got new passwords, and a node was stopped. Another user's writes took 20.5 s.

**Cause.** [4141](4141-a-withdrawn-password-blinded-a-gateway.md) tried the logins one by one, and a node takes 0.5 s to refuse each.

**Fix.** The first answer wins. The list of withdrawn logins is deleted, since the login that has answered is asked first from then on.

**Cost.** One reading can wait 0.5 s, and opens a connection for each login.

**Test.** `many_withdrawn_passwords_delay_the_map_no_longer_than_one`.
