# 1169 A server ignored its advertised name for the peers' port

Subject: operating. Kind: bug. State: current.

Peers now dial `--advertise-host` if that name stands for their address, and a node refuses a certificate that lacks what its peers dial.

**Found by.** [The trial of the manual](1101-a-reader-follows-the-manual.md) (by a model), after which only the guide was changed.

**How it showed.** With `--peer-listen` at one address and a certificate of names, the cluster formed, every stripe halted, and `status` advised `accept-loss`.

**Cause.** The server passed its name only as the clients' address. A node takes that name for its peers too only if it listens at every address.

**Fix.** The server passes `--peer-advertise-host`. A flag with no port is needed, since by default the peers' port is any free one.

Always passing the name would have cut off every cluster that keeps its peers on a second network, as the guide of 0.2.0 describes. So the server looks the name up, and keeps the address unless the name stands for it.
The first version also chose the name when it could learn nothing, as with Debian's `/etc/hosts`, which maps a machine's own name to loopback. A tester of this fix (a model) showed, as mended-move-10, that servers with a second network then dropped out in a rolling upgrade. That choice had rested on a guess.
For that case, the node now checks its own certificate at its start, and says what is missing.

**Tests.** `peers_dial_the_advertised_host_unless_they_have_a_network_of_their_own` and `a_node_does_not_start_with_a_certificate_that_lacks_the_address_for_its_peers`.
