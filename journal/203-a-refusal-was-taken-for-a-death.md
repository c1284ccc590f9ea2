# 203 A refused connection was taken as proof of death

Subject: failures. Kind: bug. State: current.

It hastens a replacement, and drops no layer.

**How it showed.** Two nodes with no state directory were behind a firewall that rejects, and one other died: 5 to 10% of the keys were lost, though both kept running.
So it was if a new node advertised the address of one that was paused.

**Cause.** A refused dial, a claimed address, or a `MISDIRECTED` that nobody has authenticated made a node dead, and a dead node's layers were dropped at once.
Under a narrow code, the dead were also taken as accounted for, so a controller could act on an old map.

**Fix.** Such evidence only hastens the replacement. A layer is lost only if its own node says so, and otherwise stays until its place is whole.
That is how nodes with state directories were always treated. Under a narrow code, a node is accounted for only once another process on its host has its port.

**Cost.**

- A dead node stays in the map until its places are whole, and each heir that dies meanwhile adds a layer.
- With no spare host its stand-ins are never marked whole, so a third death halts the stripe, even after they have decoded every page. `accept-loss` then lets them count.
- At 2+2, two deaths and no spare host [stop reads](201-a-long-pause-counted-as-a-failure.md) until a node is started.

**Tests.** `nodes_whose_ports_a_firewall_had_closed_are_no_failures`, `a_paused_node_keeps_its_layers_though_another_claims_its_address`,
`with_a_narrow_code_closed_ports_account_for_no_node_until_it_has_a_successor`. A fifth of the simulator's partitions now refuse dials.
