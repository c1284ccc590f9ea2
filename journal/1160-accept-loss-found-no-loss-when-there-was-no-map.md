# 1160 accept-loss found no loss when there was no map

Subject: operating. Kind: bug. State: current.

`accept-loss` now fails while no controller has the map.

**Found by.** A tester of the operator's tools (a model), as operator-9.

**How it showed.** A power cut took every node's memory and the map's store. `accept-loss --yes` printed "No slot is lost", and exited with 0, so a script went on.

**Cause.** With no map, the list of losses is empty. `restore` and `flush` tested for a map first, and this command did not.

**Fix.** It does now, and its error includes the summary of `status`, which says what to do.

**Test.** `accept_loss_fails_while_no_controller_has_the_map`.
