# 485 A controller that deferred for ever

Subject: failures. Kind: bug. State: current.

One that cannot call the roll stops waiting after 30 s.

**How it showed.** In a reading of the [roll call](326-two-controllers-that-took-turns.md), and then in a script. A controller deferred to another, and lost sight of the store for a while. The other side then vanished. `accept-loss` was refused until the controller was restarted.

**Cause.** Only an unanswered roll call ended the wait, and a controller that is unsure of its map may write none. With most nodes gone it never becomes sure.

**Fix.** While it is unsure, the wait ends after 30 s, as it did before there were roll calls. It can then accept a loss, and still changes nothing else.

**Cost.** If it becomes sure again within the same partition, it can halt stripes once, until the other controller contradicts it.

**Test.** `a_controller_that_defers_and_cannot_ask_still_accepts_a_loss_once_the_other_side_is_gone`.
