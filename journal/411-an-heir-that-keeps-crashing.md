# 411 An heir that keeps crashing

Subject: failures. Kind: bug. State: current.

Its layers are harmless, unless they fill the only spare.

**How it showed.** By reasoning, and then in a script. While a place's last whole holder is away, each restart of its heir adds a layer, and the rebuild begins again. Nothing bounds their number.

**What is harmless.** The map grows by one entry for each crash, and by no member, since layers follow their node's restarts. An owner came back through 41 layers with every key.
With other spares the place soon goes to one of those. A lane that is itself crashing its node is withheld after two crashes, and that drops the layers.

**Still open.** If the node is the stripe's only spare, it keeps all that each of its rebuilds had decoded, until there is no room for another. The place then gets a stand-in, and refuses writes even after the crashes have ended.
No key is lost or unreadable. It ends when the owner is back or a host is added.

- Dropping the layers would give up an owner that may only be away.
- Dropping their unchanged pages would do for a data lane, but the files do not tell which pages were written, and a parity's filled pages are all needed.
- The heir should go on with its own lane. But a holder on old pages that is not whole is one that takes later layers in, to the map, the merge and the leases alike. That needs a new state of a place, and has not been tried.

**Tests.** `an_owner_comes_back_through_the_layers_of_an_heir_that_has_crashed_forty_times`, `known_bug_the_only_spare_fills_up_with_its_own_layers_if_it_keeps_crashing`.
