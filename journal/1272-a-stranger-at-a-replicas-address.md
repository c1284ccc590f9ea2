# 1272 A stranger at a replica's address

Subject: backups. Kind: bug. State: current.

The nodes fenced an unrelated Redis that had got a retired replica's address, so an address alone no longer makes a server ours.

**Found by.** A tester of the live move's fixes (a model), as mended-move-2.

**How it showed.** The stranger's clients got `NOPERM`, its file was rewritten, and its own key stopped the way back as a stray write.

**Cause.** Since [1250](1250-no-server-of-a-source-is-believed-alone.md) addresses are remembered, and whatever answered there was fenced.

**Fix.** A server is fenced if it has part of our fence, shares a history with the master, follows a known server, or has the address of a past master. Any other is reported, and stops both switches. Sparing past masters' addresses too would leave open an old master that comes back empty, which is where clients do write.

**Test.** `an_unrelated_server_at_the_address_of_a_retired_replica_is_left_alone`.

**Cost.** A replica that comes back as a master, with no fence and no history, stays open until it follows again.
