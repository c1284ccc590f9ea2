# 4519 Events of fields that expire

Subject: clients. Kind: bug. State: current.

The commands that give fields an expiry name their own events.

**Found by** clients9-12. `HSETEX` announced no `hexpire`, and a time in the past no `hexpired`.

**Cause.** Each command had one name for its event.

**Fix.** They name their events as the commands of lists do, in the order that Valkey 9.1 gave.

**Test.** `fields_that_get_an_expiry_announce_what_valkey_does`.
