# 4008 A full owner cut off its fronts' clients

Subject: clients. Kind: bug. State: current.

Batches no longer count towards `--max-clients`.

**Found by** fronts8-10.

**How it showed.** Idle clients filled the owner. An open connection at a front then got `MOVED`, and the owner refused it, 20 times of 20.

**Cause.** Each batch needed a client's place.

**Fix.** Batches have as many places again, of their own. They need no descriptor. **Cost.** None.

**Test.** `a_front_serves_its_clients_while_the_owner_takes_no_more`.
