# 1408 The last map of the first release had no vote

Subject: formats. Kind: bug. State: current.

A map of 0.1.0 gets no successor while more than m whole places of some stripe are missing.

**Found by** a tester of failing hosts (a model), as hosts-1.

**How it showed.** Five of nine hosts of 0.1.0 stopped before their controller, so only four got its last map. The store was emptied, and the new build was started on the five first. The four were then turned away, and half of the keys got `CLUSTERDOWN`.

**Cause.** A majority is sure to know the latest version only if that version was voted on. The five chose a second successor of their own map.

**Fix.** While every member of the map is a converted one, a controller is not sure that its map is the latest until no stripe lacks more than m whole holders. Any later map is then heard of, or lies with so few that their lanes can be rebuilt.

To admit the nodes of the other timeline was not built, since it is a merge of two maps, which the vote has replaced. The rule does not ask whether the map came from the store: a controller writes an adopted map back, so its successor could not tell.

**Cost.** In an upgrade from 0.1.0, no stripe serves until all but m hosts have started.

**Test.** `an_upgrade_with_an_emptied_store_waits_for_the_hosts_that_may_have_a_later_map`.
