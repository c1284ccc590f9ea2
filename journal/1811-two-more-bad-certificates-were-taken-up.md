# 1811 Two more bad certificates were taken up

Subject: security. Kind: bug. State: current.

A reload accepted a chain that repeats its bundle, and at a controller, a certificate without the controller's name.

**Found by** a tester of the operator's tools (a model), as disaster-9. Nodes that were restarted afterwards could not rejoin.

**Cause.** The check of [1171](1171-a-reload-took-up-a-certificate-that-everyone-refuses.md) left out the limit on chains that diallers apply. And it had given up on controllers and gateways, which are not told their names.

**Fix.** Every handshake tells a name: the one that the dialler sent, or else the address that it reached. If the certificate in force has that name, its successor must have it too. The finder suggested the listening address, which is often a wildcard. To demand any of the old names would refuse a right renewal that keeps only an address.

**Test.** `a_controller_keeps_its_certificate_if_the_new_one_lacks_its_name_or_repeats_its_chain`.

**Cost.** To drop a name that is still dialled takes a restart.

At first only the last name was kept. Nodes keep their connections, so that was usually an operator's, as a tester of the mended restores (a model) showed in third-operator-9. All are kept now: `an_operators_name_for_a_controller_does_not_displace_that_of_the_nodes`.
