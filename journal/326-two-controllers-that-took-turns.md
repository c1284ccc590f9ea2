# 326 Two controllers that took turns

Subject: failures. Kind: bug. State: current.

A death that another controller has refuted is not declared again.

**How it showed.** A firewall that rejects cut one controller and a few nodes off from the rest, and the controller still reached the store. It called every other node dead and halted their stripes, and another controller undid that, about four times a second.
Its `status` said all along that their keys were refused, and mentioned `accept-loss`. A seed of the simulator found it.

**Cause.** A controller defers to another that hears more, but only a verdict of silence could be overruled. And the dead do not count in a majority, so this one seemed to hear every node.

**Fix.** Once another controller has found a dead node alive, a closed port no longer counts against it here, until this controller has heard it or a successor. It is then merely silent, so the controller knows itself to be in a minority.

**Cost.** If such a node does die, and no other controller notices, it is replaced after the wait for silence.

**A halt twice a minute.** Behind any firewall, the controller that was cut off still halted every stripe for 0.15 s every 30 s. It could not tell whether the one that it deferred to was running, and tried again in case it was not.
Deferring for ever would leave a real disaster with no controller. So it now asks: after 25 s it sets `roll_call` in the map, and changes nothing else. A controller that hears half of the nodes clears that, and the wait begins again.
It takes over only if the call stays unanswered for 5 s, which is no later than before. That costs a field in the map, and two versions every 25 s of such a partition.

**Tests.** `a_controller_behind_a_firewall_that_rejects_soon_stops_calling_the_others_dead`, `controllers_on_both_sides_of_a_firewall_that_refuses_do_not_take_turns`,
`a_controller_on_the_lesser_side_halts_no_stripe_while_another_runs`, `it_stops_deferring_within_half_a_minute_once_the_other_side_is_gone`.
