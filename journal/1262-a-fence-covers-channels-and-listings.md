# 1262 A fence covers channels and listings

Subject: backups. Kind: bug. State: current.

The fenced source still served subscribers, `KEYS` and `SCAN`, so the fence now takes those away too.

**Found by.** A tester of leads from a reading of the code (a model), as leads-13.

**How it showed.** A subscriber stayed with the source, and missed what was published in Stripewell. `KEYS` gave a stale list.

**Cause.** The fence took only the rules on keys, and three commands that write.

**Fix.** It also takes `KEYS`, `SCAN`, `RANDOMKEY` and the channels. A server itself disconnects a subscriber that loses its channel. Taking every channel would blind Sentinel, so `__sentinel__:hello` stays. `DBSIZE` stays for monitoring, which has the same figure from `INFO`.

**Test.** `waiting_clients_subscribers_and_replicas_of_replicas_are_closed_too`.

**Cost.** Listing stray keys on the source takes an unfenced user, as reading them did.
