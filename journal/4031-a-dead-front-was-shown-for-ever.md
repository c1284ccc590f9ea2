# 4031 A dead front was shown for ever

Subject: clients. Kind: bug. State: current.

A node shows a client the owner of a hot slot, if it cannot reach that client's front.

**Found by** k91.

**How it showed.** With no controller, every map showed a dead front for 15 s, though the owner served the key.

**Cause.** Only a controller replaced a front.

**Fix.** Each node goes by its own links. Nodes need not agree, since the owner and every front serve reads. A node that has no link to the front still shows it, but the owner always has one. **Cost.** None.

**Test.** `a_dead_front_s_clients_are_shown_the_owner_though_no_controller_runs`.
