# 326 Two controllers that took turns

**How it showed.** A firewall that rejects cut one controller and a few nodes off from the rest, and the controller still reached the store. It called every other node dead and halted their stripes, and another controller undid that, about four times a second.
Its `status` said all along that their keys were refused, and mentioned `accept-loss`. A seed of the simulator found it.

**Cause.** A controller defers to another that hears more, but only a verdict of silence could be overruled. And the dead do not count in a majority, so this one seemed to hear every node.

**Fix.** Once another controller has found a dead node alive, a closed port no longer counts against it here, until this controller has heard it or a successor. It is then merely silent, so the controller knows itself to be in a minority.

**Cost.** If such a node does die, and no other controller notices, it is replaced after the wait for silence. As with a firewall that drops, the controller that is cut off still halts stripes for a moment every 30 s.
That is still open. It cannot tell whether the controller that it defers to is running, and deferring for longer would keep `accept-loss` waiting after a real disaster.

**Tests.** `a_controller_behind_a_firewall_that_rejects_soon_stops_calling_the_others_dead`, `controllers_on_both_sides_of_a_firewall_that_refuses_do_not_take_turns`,
`known_bug_a_controller_on_the_lesser_side_halts_every_stripe_for_a_moment_twice_a_minute`.
